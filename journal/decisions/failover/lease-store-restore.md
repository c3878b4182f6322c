# Restoring the lease store

A snapshot's records have old generations and old members. A claim from one could reuse a generation, and two former
members could form a majority with a stale log. etcd 3.4 also takes its revision back to the snapshot's, so a cached
revision can match another value.

## Options
1. Add a large number to every generation in the snapshot. This settles generations, but not members, and knows
   nothing of VMs created since.
2. Have running holders write their records back. Nothing pauses, but a holder that has restarted knows no members,
   and hosts' cached revisions would have to be told from the new store's everywhere that they are compared.
3. Restart every host, and make the records anew from the replicas. Chosen: all VMs pause for some seconds, in a
   disaster that should be rare, and no host has a record left to be confused by.

## Members
A replica does not store who the members are, and a member can be replaced within one generation. The three freshest
replicas are not safe: with one host lost, the last commit may be on the freshest alone, and the other two are a
majority without it. So the record names the freshest, one more, and a third that does not exist. Every majority
then includes the freshest, and the third rejoins as an emptied disk does, in about 40 ms if it is current.

## Not believing the snapshot
A marker written after the restore would race with the hosts, which connect at once. Instead the store always holds
a key that names its etcd cluster, and the restore script makes a new cluster, so the snapshot brings a key that does
not fit. Files copied back keep the cluster's id. Only a falling revision shows that, so a running host that sees one
breaks the seal for those that start later. With no host running, it goes unnoticed.

## Tombstones
The rebuild tells a name's VMs apart by generation, and hosts' caches do too. That ruled out simply deleting old
tombstones, after which a name would start again at 1: a snapshot's tombstone would have outranked a live VM, and had
its replicas deleted. Hence one floor for all names, raised before any tombstone goes.

## Found on the way
The runbook's test moves a VM just after it resumes. Its holder still had the answers that had led it to claim, less
than 700 ms old, so on handing over it claimed the VM straight back. A holder now forgets them.

## Details that the manual leaves out

Whenever a host learns something about its VMs, it raises a serial in its own record and notes that on its disk.
It breaks the seal if it later finds its serial, another host's life or a VM's record older than it has seen,
or if the seal is missing or from another etcd cluster. Running VMs then go on, but no host uses a VM's record or begins a life.

A rebuild first has every host stop its guests and hold its replicas still. It gives each VM a record with its two freshest replicas,
a third member that is out, and a generation 100,000 higher. A seal of the next era then begins a new life on every host, and voids all evidence.
If one member is damaged or has lost its replica, and another is suspect, all three keep their seats, so that the takeover hears from each.
If the members were changing, there may be more than three to hear from. Such a VM then waits for a forced recovery, unless the damaged one can show how far its log went.
A copy's replicas store the ids of the VMs that it has replaced, and a rebuild closes those to requests again.

A host that missed the rebuild may still tell others of a forgotten VM, so a peer's word replaces one VM by another of its name only if one record lists the other as deleted.
