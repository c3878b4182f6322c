# The simulator, and what it found

The problem: most of the protocol's code runs only when two faults coincide within a few milliseconds. Real
processes manage a fault every few seconds. The simulator manages about 900 a second on each core.

## Choices
| Question | Options | Choice |
|---|---|---|
| Which store? | A model in memory, or the production store on a fake file system | Production. A seed costs about 12 ms with it, so a model was never built. Finding 7 lay between the store and the protocol, where a model would have hidden it |
| When to check? | At the end, from what clients saw; or at each step, from the ports | At each step. A lost commit shows to a client only if the wrong takeover then happens. Asking after each durable write what every majority would adopt needs no such luck: a stamp taken too early is caught that way within a few hundred seeds |
| Which faults in a seed? | All kinds every time, or a few | A few, drawn by seed, so that some seeds are all partitions and others all disks |
| How to survive an assertion? | Throw from it, or use processes | Processes. Unwinding through the protocol would need a hook in shipped code |

## Bugs
| # | Bug | Found by | Fix |
|---|---|---|---|
| 1 | A primary's data path hung. The claimant fetched the log from the first member to answer, which was that primary, and waited 1 s for nothing. The same host then ranked first to claim | 24 of the first 3,000 seeds | Wait a moment for all live members, and fetch the stalest log that suffices. A host whose data hangs ranks last |
| 2 | A claimant whose disk failed kept its lease until its patience ran out | 1 seed in 3,000 | It gives up at once |
| 3 | With the lease store down, the first request through a host that did not know the VM took 2 s | A scenario | Ask other hosts after 100 ms |
| 4 | A creator restarted, read no record and deleted its program. The record then landed, and named a VM that could never start | 1 seed in 100,000 | Write a tombstone first |
| 5 | **Output could leave with one usable copy.** An acknowledgement from before a copy arrived after it, and its stamp was remembered. The half-copied replica's later answers then counted towards commits | Reading; a scenario confirmed it | A stamp vouches only for the number that came with it |
| 6 | A damaged replica asked once for a copy. If that was lost and the VM idle, it stayed damaged and was reported current | 1 seed in 150,000 | Ask with each heartbeat |
| 7 | **One flipped bit could lose a VM.** After a restart the store excused any bad page that a logged patch touches. A copy carried such a page to a second replica, and a patch of a few bytes healed neither | 2 seeds in 170,000 | Excuse a page only if the patches would heal it |
| 8 | Delayed heartbeats from a holder's earlier life kept its members from agreeing that it was gone | 1 seed in 150,000 | A restarted holder needs only a majority's answers |
| 9 | Tickets were used again after a failover, so a guest's second reply to one request could answer another. A new program could be killed for its predecessor's open swaps | Reading | Tickets include the generation; a machine is told of all open swaps |
| 10 | A claim landed and was not followed up, and the running holder never heard of it. Hosts that had read the record sent its requests to the claimant for good | 1 seed in 200,000 | Replicas and routers that know a later record tell the holder, which claims again |
| 11 | **One request ran twice.** A VM was deleted and its name reused, but its hosts missed the news. A request ran on the old VM, and its retry on the new | 1 seed in 250,000, and that rare only because the fake operator waited for the old guest to stop | A name is free only once most old members have dropped their replicas. The operator no longer waits |
| 12 | Lost messages doubled a copy's patience, so one that commits were waiting for stood idle for 3 s after the network healed | 1 seed in 200,000 | Only a late answer, which shows slowness, doubles it |

Real processes found five more. Each was then reproduced here before it was fixed.

| # | Bug | Why the simulator had missed it | Fix |
|---|---|---|---|
| 13 | Where all disks were slow, VMs went from host to host: 9 hand-overs in 30 s, and 3 claims for one failover | Needless changes were checked only under one fault at a time | Hand over only if both backups stay ahead for 2 s. Give a takeover up early only if the others could do better |
| 14 | A claim landed 2 s late and deposed a holder that had recovered | The same | The claimant hands the VM straight back |
| 15 | A new replica never caught up with a guest faster than the link | Guests calmed down before the end was checked | Keep the log for what it has yet to receive, not to apply. Judge speed over several samples |
| 16 | The source of a move raced its heir | Nothing checked where a move ended | See below |
| 17 | **A request ran after its client was told that nothing was done.** The router had sent it twice, and one copy was refused | Clients always repeated their requests | After a second try, a refusal becomes "unknown" |

## Wrong guesses
- The first fix for 8 let any host that the record named claim without agreement. That caused 16, and let a
  claimant with a hung disk claim again ahead of the others. Over 15,000 seeds passed with both in. Seeds
  now check where a move ends, and a scenario hangs a claimant's disk.
- A clean run looked like proof after 100,000 seeds, with 5 still in the code. It was missed again by
  5,000 seeds with stronger faults and the bug put back: it needs one message delayed across a whole copy, and another cut
  between two checkpoints. Counters show that a branch was reached, but not in which order.
- The mutations measure the faults as well as the checks. At first 5,000 seeds missed three: adopting the
  longest log, committing on the old members alone, and not waiting out the earlier lease. Flapping links, a
  slow lease store and faults aimed at chosen steps were added for them.

## The first million
Seeds 1 to 1,000,000 gave one failure, of liveness. A page rotted in a new VM's first replica before the other
two existed, and its host then claimed the VM for ever, unable to adopt its own damaged log. The guest had never
run and no one had been told that it would, so the host now deletes the record, which frees the name.

The next million gave one more, again of liveness. A claimant was fetching by copy from a source that restarted
with its clock behind. Passes are numbered by that clock, so the claimant ignored the new ones and the VM missed
its 3 s. A takeover is now tied to one life of its source, and starts again if that ends.

## Details that the manual leaves out

- In most seeds, faults overlap for several seconds. Each VM must answer within 3 s of their end.
- In one of eight, single faults and moves hit a healthy cluster. A VM that loses its primary must answer within 3 s, and every other within 0.5 s.
- In another eighth, one host's link or disk stays poor for 10 s, and requests to other hosts must still be answered within 3 s.
- Every 19th seed goes on to a ring of two to four services that call each other, with responses of up to 1 MiB, dead gateways and faults.
  Every request must be answered. Once the faults have ended, no VM with open requests may be silent for 3 s.
- Every 11th seed goes on to a VM with TCP connections, whose peers' packets are lost, repeated and reordered. None may leave before its commit, and no connection may be reset.

With `--backups`, hosts also run the real sender and overseer. One clock may be wrong, the store fails and loses objects, and half the runs have a forced recovery.
Whatever a primary calls backed up must restore to exactly that checkpoint, no time may mean a checkpoint from over 6 s after it, and the store must catch up in the end.
