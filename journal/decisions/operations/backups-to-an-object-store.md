# Backups to an object store

## The problem
An export is whole, in clear and of one VM: 8 TiB a round for 4,000 VMs. Users need history in another place, at most 10 s old, and no guest may wait for that place.
Hosts may have only a public key, so a host that takes over cannot read what the last one sent.

Figures here are from a machine that others were using. Options that have none were judged by reasoning.

## What an object holds
| Option | Why not, or why |
|---|---|
| An export as the base, and then checkpoints | An export holds a view of the host's store, which then reuses no space. A slow object store would end it, or hold commits up. And the checkpoints of a long base must wait somewhere |
| Only the pages that changed in each 4 s | One mechanism, but a change of 16 bytes costs 4 KiB, and a read of the disk |
| Checkpoints, spooled to the disk in an outage | Unbounded, and on the disk that commits need |
| **Pages read at any time, with the checkpoints around them** | Chosen. A patch holds bytes, so a page is right once the checkpoints have been applied over it. Copies between replicas rest on the same fact |

So a base, a burst and an outage are one case: some pages are owed, and an object is an instant when none is. A new base is sent inside the running chain, and costs no lag.

The first draft sent a folded `clear` with the next object, where it would have wiped the checkpoints that had gone between. It now goes in the object that meets it.

## Who sends, and from where
| Option | Why not, or why |
|---|---|
| The first member that is not the primary, by the record | It needs no message. But a host that has just returned would take the job back and need a base, and nobody would report a VM that has no sender |
| Both backups | Twice the traffic |
| **The primary appoints one, each second** | Chosen. It knows which replicas are current, and can judge the lag whoever fails |

Appointments need not be certain. Each object names its parent's hash, so two senders only make two branches, and a restore takes the one with the later checkpoint.

A new sender must know what has changed since the store's last object. Page checksums in the store would say, but would have to be readable by hosts. So all three hosts keep a backlog
since that object, and fold it into a set of pages if it grows. The backlog is only in memory. If both backups restart within one batch, a busy VM sends a new base.

I first meant to pass the last object's hash between hosts, so that they would need no right to list. An emptied bucket would then have got children of objects that it lacks.
The new sender lists instead, and the names carry all that it needs.

| Run | Worst lag | Bases because no sender could go on |
|---|---|---|
| `workloads/backups.toml`: six faults in turn, 28 failovers | 6.0 s | 0, for 18 VMs |
| A burst of 570 MiB of random bytes in 1.4 s | 5.2 s | 0 |
| `keel bench --chaos --seed 5 --duration 90 --backups` on four cores: 51 overlapping faults | **16 s** | 20, for 12 VMs |
| The same, once the primary waited for a sender that could go on, and did not take a stand-in that had reported first | **23 s**, and 13 s in another run | 14 |

So the bench fails that chaos run for its lag, and the 10 s hold for one fault at a time. All of 230 sampled instants of these runs passed `verify`.

## Priority
`SCHED_IDLE` would give no processor at all on a saturated host, where the 10 s must hold too. So sealing and sending run at nice 19, beside guests at 10. Reading pages takes the
store's lock, and copying checkpoints takes the allocator's, so those two threads have the usual priority: a starved holder of either would stall commits.

## Drills
An import asks each outlet about the original, and fences a deleted one. A held copy also cannot run, and a backup is not tested until it has. So a drill is a mark in the VM's state: it has no origin,
and awaits its first start for ever, which already kept a copy's streams and calls shut. A copy that is still held is not backed up, or a trial would take its original's name in the store.

## What it costs
The first `seal` made five whole copies of an object. With 13 VMs that was 9,300 to 10,300 page faults a second and 0.07 to 0.08 cores in the sending threads. One buffer takes 1,700 and 0.05.

`steady.toml`, cut down to 13 VMs on three hosts and twelve cores, was then run with and without `--backups` in turn. Other work shared the machine, so the spread is larger than the effect.

| | p99 in ms | Median |
|---|---|---|
| Without | 3.72, 3.70, 3.07, 3.71 | 3.71 |
| With | 2.90, 3.06, 3.58, 3.97, 3.60 | 3.58 |

## Requests that a copy had taken
The independent check restored VMs as the runbook said, and six instructions were paid twice although no client repeated one. Their guests had taken them before the instant, and the originals had paid them after it.
The ranges were right, but nothing showed the operator those requests. The review now lists them, and a bulk acceptance leaves such VMs held. Keel cannot take one request out of a guest's memory, so the only way not to go on with it is a restart.

## Details that the manual leaves out

Hosts confirm that the store lists each new object and its parent, and an idle VM's last one every 4 s in a folder or 60 s in a bucket. If one is gone they send a new base.
If a VM's primary cannot find what its sender has stored, the VM shows as behind, and another host sends.

One of a VM's backup hosts sends a *base* with all its pages, and then its checkpoints every 4 s or 8 MiB. It sends a new base once the later objects
are several times as large as the last. No commit waits for any of this. If the store is unreachable for long, hosts later send only the pages that
changed, so that period has no instants. If neither backup host can go on from the last object, the primary sends until one can. If all three have restarted, the store stays behind until it has a new base.

Hosts date objects by the middle one of their clocks where they can. If two clocks disagreed and no third was known, the times in the store contradict its order, or a name could mean several VMs, the command refuses and lists the choices. `prune` then keeps all that any of them needs.

A VM's instants are ordered by generation, checkpoint and number. Where two senders stored one checkpoint, the labels and hostnames come from the higher `edition`,
which is made of the record's generation and revision and of the hostnames' changes. `namesakes` has the ids of the other VMs of that name which the sender knew of, so
a VM follows those that it lists and that do not list it. Objects of 0.5.0 have neither field, and their VMs are ordered by time.
`latest_ms` is there only if too few clocks were known to settle the time, and has the latest of them.

A store in a folder may have two kinds of empty file at its top. `.keel-store` marks it as a store, and until then each host leaves a `.keel-greeting-HOST`.

A VM's folder also has empty objects, or *marks*. A prune keeps them.

| Mark | Says |
|---|---|
| `0-began-TIME` | When its hosts first saw the VM |
| `0-ended-TIME-GENERATION-NUMBER-CHECKPOINT` | That one host saw it deleted, and how far it had come. A later generation, or a later checkpoint beyond one further object, shows that it came back. Of several deletions the first counts |
| `0-deleted-TIME` | The same, as 0.5.0 wrote it. It counts only where there is no `0-ended` |
