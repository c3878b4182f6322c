# Lives, suspects and an old lease store

## The problem
A host compared its disk with a position that it recorded in etcd every 2 s. A copy younger than that, or a host cut off from
etcd, passed the check. With the third replica behind and the primary dead, the VM resumed without confirmed replies, and nothing
noticed. A clone ran a second guest, and a restored etcd made hosts delete current replicas. Random faults had found none of it, because
the simulator was written to roll a disk back only to before its recorded position, and only in a fully protected cluster.

## What was built
Restart-rollback quorums: every restart is treated as a possible rollback. docs/internals/replica-protocol.md has the rules. The choices within them:

| Question | Options | Chosen, and why |
|---|---|---|
| How does a claimant learn its members' newest lives? | Each new life enrols in every VM's record, or the claimant reads the hosts' records after its claim | Reading. Enrolling is simpler to reason about, but a site's reboot would need 12,000 contended swaps. The read overlaps the fence, and one read serves all the VMs that a host is claiming. An heir gets the lives from the old holder, so a move reads nothing |
| When does a suspect count in commits? | At once, or when cleared | When cleared. Any new checkpoint clears it anyway, and "has a vote" then implies "is trusted" everywhere |
| How is a member marked out? | A mechanism of its own, or a change of members | A change of members in which one seat counts for nothing. The joint majorities already say what to do while a swap's outcome is unknown |
| How does a host notice an old store? | etcd's revision in each answer, or a serial in the host's own record | The serial. Other hosts' writes can carry a restored store's revision past the one that a host remembers, and deleting keys does not lower it at all. Nobody else writes a host's own record |
| Where do era and serial live on disk? | A new format, or the existing count of starts | The existing field, with the era in its upper half. No migration was needed |
| When is the external service asked? | Before releasing output, or before the claim | Before the claim. Later is too late: stale suspects would stamp their logs, and each abandoned takeover would raise the generation until it passed the fence |
| What does a rebuild do with a VM that no host has? | A tombstone, or no record | No record. Three hosts whose volumes were not mounted would otherwise delete the VM when they were |

## What the simulator found
It took up to 450,000 seeds to find these. The first lost a commit, and the second could have.

- **The store went back to the middle of a creation**, within the half second before the hosts noted the new members, and the site lost power. The record's only member
  took over alone, from a log that its backups had passed. I had thought that window harmless. A holder now notes a change of members before it relies on it.
- **A slow rebuild wrote records from stale reports** after another had finished and the VM had gone on. Its writes now require the seal that holds the hosts still.
- **A damaged or half-copied replica could block every takeover.** It vouches for the length of its log but cannot supply it. With three
  suspects, all must be covered, and nobody had as much. A damaged replica now counts as the one lost disk, and a copy begins only once the holder's own
  disk has what the replica will vouch for. Treating every such replica as lost was simpler, and would have turned one honest pause into a silent loss.
- **The question to the external service fenced a live holder**, whose takeover had been slow. I had argued that a holder cannot be alive when only suspects answer.
  A fenced holder now asks the same question, and claims the next generation if the service agrees.
- **A write from before a restore landed after the rebuild**, because the restored store had used its revision again. Swaps now also require the seal.
- A rebuild waited for ever for hosts whose own records the old store lacked. They now write them again when the seal changes.

## Replaced members and a restored store
A restore of etcd's own files keeps its cluster id, so only a host that has seen something later can notice it. At first the holder alone noted a change of
members, by raising its serial. With the holder cut off, two members that had been replaced could take over. I wrote that down as a limit. The independent check
then did it with real processes: confirmed replies were lost, and two guests ran at once.

| Option | Why not, or why |
|---|---|
| The backups note the change by their serials too | They need the lease store for that, and may be cut off from it |
| A majority of the old members store the outcome after the swap | If the holder dies just then, the next one must either wait for dead hosts or leave the hole open |
| A replica is suspect while it knows of an open proposal | One crash at the wrong moment would pause the VM |
| The old members store the proposal, and the new ones the outcome (in use) | It is the joint consensus of Raft, with the swap as its decision. It costs two syncs, and saves the write to etcd that noting took |

Its price: if the holder dies in the few milliseconds between proposal and swap, and the newcomer is down too, the VM waits for one of them and says so.

The same check found two outages. A cut-off host's record of a long-deleted VM displaced that of its namesake, because generations start again in an emptied
store. And a host that had once started without its volume gave the real disk a new id when it came back, so that a site's mistake left no member at all.

## What is left
- While a replica is being overwritten by a copy, a commit that it helped with can be on the holder's disk alone. If that disk is then lost, the VM pauses.
- A holder that has marked a member out needs the lease store to count it again. If the store is down, the member returns and the other backup dies, the VM pauses.
  A holder checks that the store answers before it marks, so an outage of the store that began first costs nothing.

## The first million seeds
`keel-sim --first 1000001 --seeds 1000000` on 0c91538, which also has the segment store and the shared window. No commit was lost. Any change to the protocol
changes what a seed does, so replay them on that commit.

| Seed | Failure | Cause |
|---|---|---|
| 1127422 | Two guests could run | A clone started, the original stopped cleanly, and the clone then inherited its evidence. It counted its wait for old leases from its own start. Fixed, with a scenario |
| 1523874 | A request ran twice: in a deleted VM, and in its namesake | A name was reused once two of the old members had dropped their replicas. One was a clone, whose cut-off original ran the deleted VM on with the third. Waiting for all three would refuse a name whenever a host is down. Hosts now say whether they were suspect when they dropped it, and the takeover's quorum rule decides |
| 1670567 | The VM never answered again | The holder was outbid while it marked a member out. It had no lease, could not finish the change, and its renewals kept the others from claiming. It now gives way |
| 1471181 | A request was never answered | The VM was being created on a clone, which then ended with the only copy. The VM now says so. Deleting it automatically was rejected, since an old store can show the same record for a VM that has data |
| 1053170, 1114779, 1292448, 1311097, 1406307, 1481985, 1591822, 1868275 | No answer within 3 s after the faults ended | The simulator's fault had not ended: slowed disk tasks, or a call to the lease store, were still waiting out their delays. They now finish when the world heals |
| 1828398 | A needless failover after a failed sync | The check took a VM that its failed host was handing over for a bystander |

## The second and third million
`keel-sim --first 3000001 --seeds 1000000` on 194783d, with short leases and stand-ins. No commit was lost. Two of its twenty parts were stopped shortly before their end.

| Seed | Failure | Cause |
|---|---|---|
| 3963041, and probably 3343380 | The record named another holder than the one that ran | The store went back just after a claim, and gave the same generation to a second host. That host happened to give way, but a replica would have served both. Replicas now store whom they promised |
| 3108695, 3712472 | The VM stayed paused | A copy waited for the holder's own replica, which was sent no more until it had applied what could not commit without that copy |
| 3555930 | The VM stayed paused | A new life named a serial that its full disk had not stored. After a power cut the disk looked old, and took a new id |
| 3091104 | No answer within 3 s | A host wrote its hand-over to the record and crashed. Its heartbeats, sent in 0.5 s under a reordering network, reached the heir at intervals of 0.9 s, the oldest last, and each renewed the dead life's lease. Beats already ignored an overtaken message; heartbeats now do |

With those fixes the same million passed. A fix changes what each seed does, so 3091104 has a scenario: `OvertakenHeartbeatsOfADeadPrimaryRenewNothing`.

## Two VMs of one name in a rebuild
The directory had stopped ordering namesakes by generation, but a rebuild still did, and the raised floor was thought to cover it. It does not cover a discard:
`keel replica discard` buries a VM of any generation in the record of a live one. A host that still remembered the discarded VM then won the rebuild, which
brought that VM back in place of the live one. Both now use `VmRecord::follows`, and the generation decides only between records that do not know of each other.

## A rebuild that outlived another
Seed 5121925 released a swap that two replicas held, of which the record named only one. A rebuild had waited for one host's answer while a second rebuild
finished and the VM ran on. The store then went back again, so the first one's seal had its old revision, and it wrote records from its stale answers.
A random mark in the seal would not help, since a snapshot can hold that too. A rebuild now asks every host twice, and stops if one has begun a new life.
Lives alone were not enough: a host that starts during a rebuild has none, so one that lived and restarted between the two answers looked unchanged. Its era is on
its disk, and is compared too. A rebuild that is overtaken after the second answers, with the store then put back to its very seal, is still not noticed.

## Details that the manual leaves out

**Positions and lone commits.** A host's record also has a recent position of its store, so a disk that opens at a lower one is known to be old.
While a member is behind, the holder notes the VM's latest commit with output there too, though no output waits for the note.
A takeover adopts no log that lacks a noted commit: the VM stays paused instead.
A later holder notes it again, and a change of members writes the latest commit into the VM's record, so the note stays in sight when its host leaves.

**Out.** When a backup is unreachable and the other two members have every commit, the holder marks it *out* in the record.
The holder stops counting that member before it writes the mark, so the remaining *pair* has every commit. It counts the member again
once the mark is known to be removed or, if the lease store is down, once both of the pair have stored that the mark is *void*.
The same goes for a mark that may or may not have been written.

A damaged member counts as absent if its log is, was or may have been longer than the one to be adopted.
But the claimant can fetch the end of that log, if its own reaches past the damage.
