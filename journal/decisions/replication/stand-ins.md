# One pass, and stand-ins

The problem had two halves. A replica was caught up by passes that had to fit in the holder's 64 MiB of log, so a fast guest had to be braked,
and a replica that kept stalling never joined (catch-up.md). And a VM whose primary died beside a stalled or just-returned backup waited
for that backup: 3 to 78 s in the release.

## One pass
[catch-up.md](catch-up.md) rejected applying the log during a copy, because a patch to part of a page that has not come leaves a checksum that the bytes do not have.
That is only a problem if comparisons trust it. The replica now remembers which pages were patched so, and reads just those. A side effect is that a
backup that was merely away compares recorded checksums, where it used to read and hash all its pages first.

The other hazard is a page that arrives after a patch that is newer than it.

| Option | Why not, or why |
|---|---|
| Keep the log unapplied until the pass ends | Unbounded in memory. That is the old design, with the limit moved to the receiver |
| The receiver applies the missed patches again | It must keep and search its applied log, and a crash in between needs a rule of its own |
| Each shipment names its age, the receiver refuses an older one, and the sender holds back news of commits until it is stored (in use) | The rule that matters for safety is one comparison in the receiver. Recovery needs nothing, since replaying a patch twice is harmless |

A lost step used to start a new pass after a patience that doubled. Now an empty comparison queues behind the steps, and its answer shows which were lost.
The brake, its allowance, the patience and the store's `end_copy` are deleted.

At first a replica that was being filled paced the guest like a late backup, at half its speed. With half the link going to pages, a 5 MiB/s link
then gave a request over 500 ms. It cannot take over however close it is, so it now only has to stay on the log.

## What a stand-in may count for
The plan was that a laggard's pages and a stand-in's log together count as one copy, so that output could go on at once.

| Option | Why not, or why |
|---|---|
| A new primary commits to a replica that is still filling | The only whole copy is then the primary's. Confirmed output would rest on one disk |
| Count the laggard's pages plus the stand-in's log | True only if something can join them. The stand-in would have to keep its log unapplied on disk, or remember which bytes each patch set, and takeovers and forced recovery would need two sources. **Not built** |
| Run the VM on the laggard, with the current backup as the whole copy | It meets the letter of the rule, and still leaves one whole disk |
| The stand-in is filled at once, and has the seat marked out until it is whole (in use) | No new rule of quorums: the other two hold every commit, as with any mark. It votes in a takeover from its first second |

The cost is a window. From the moment a backup fails until its stand-in is whole, a takeover waits for the rest of the fill or for the backup, whichever is quicker.
The window is the VM's size over the copy's speed: 1.5 s for 550 MB on a quiet disk, and over 8 s on a busy one. It is longer where many VMs wait for the
same host's four copies, and heavy writers do not go first. A reboot also copies every replica of that host, mostly for nothing, which `repair.stand_ins = false` avoids.

## Who chooses the host
The controller takes a round to notice, and 3 to 9 s to be replaced if it was in the lost rack. A holder knows nothing of racks or room. So the controller writes a spare
for each seat into the record beforehand, at one more write for each VM, and the holder calls it in. Any change of the goal's hosts drops the spares, which keeps racks apart.

The first rule for a slow backup was "it alone is late". On three disks of 6, 6 and 5 MiB/s that recruited, since a guest that keeps to the slowest leaves the others prompt.
Requiring the others to be three times as fast still gave 11 stand-ins in `brownout.toml`, 10 of them dismissed unused. It is now eight times.

## Figures
One VM of 256 MiB and a 768 MiB disk, half full, at 5,000 blocks and 200 instructions a second, with sync and TLS. Each cell is the time from the primary's crash until
the bank applied a new instruction, in three runs. The workloads ran side by side on one 32-core machine and one disk, and detection took 0.16 to 0.35 s.

| The backup | With a spare (`laggard.toml`) | With none (`laggard-no-spare.toml`) |
|---|---|---|
| Has had a 40 Mbit/s link for 15 s | 0.23, 0.23, 0.22 s | 1.04, 0.95, 0.93 s |
| Has had a 2 MiB/s disk for 10 s | 0.24, 0.23, 0.40 s | 0.89, 0.91, 0.83 s |
| Has had a stalled disk for 8 s | 0.24, 0.23, 0.24 s | No quorum |
| Is back for 0.3 s, after 15 s | 0.25, 0.25, 0.23 s | Not measured |
| Has had the slow link for 1 s | As with none | 2.67, 0.88, 1.17 s |
| Has had a 5 MiB/s disk for 1 s | As with none | 0.98, 0.58, 0.69 s |
| Was emptied 1.2 s before | 1.74, 1.71, 1.70 s | |
| Died 1.8 s before, and its stand-in is filling | 5.0, 3.4, 2.5 s | No quorum |

In an earlier run on a busier disk the stand-in for the 2 MiB/s disk was not whole after 10 s, and the outage was 1.46 s. Of that, 0.76 s was the resumed guest's first
2 MiB going to the slow disk ahead of its output. A new primary's window now starts at 128 KiB, and that step took at most 0.39 s above.

`saturated-fleet.toml`, cut to 62 s of overload, with its data in RAM behind imitated disks of 20 MiB/s: the 20 failovers took at most 0.41, 0.42 and 0.33 s, with no needless
failover, hand-over or abandoned takeover. Guests did 40% of their work, where the disks allow at most half. The p99 was 2.9 s, because a request waits for whole epochs
of 128 KiB from 60 replicas on each disk. With disks of 6 MiB/s on a loaded machine that wait reached 16 s.

A crash in the middle of a move's copy, beside two whole backups, cost 0.18 s in one run of `repair-crash.toml`. Its second crash, beside a stand-in that was filling, cost 1.36 s on a quiet disk.

In `keel-sim fleet --hosts 200` every VM has a member on three live racks 3 s after a rack's loss. That needs the spares to be chosen, at 128 VMs a round: straight after 4,000 VMs
had been created, 701 of the 1,200 that were hit had no stand-in in that time. With real processes the rack's loss was run only on a starved machine (30 hosts, 600 VMs, a load average of 160).
There stand-ins waited for the other members to be well, and the last VM was protected after 22 s.

One run of `moves-200.toml` gave a median gap of 14 ms and a worst of 26 ms, against a target of 10 ms, with 69% of the background work done. Nothing here aimed at it, and
whether the smaller first window adds to it was not measured. `brownout.toml` gave a p99 of 53 to 67 ms, about two of the store's 512 KiB frames, before the store sized its writes by time.

## Still open
- A stand-in costs three writes to the lease store, where a mark costs one. They begin about 0.7 s after a loss, and do not yield to claims. That is untested on separate machines.
- A path that is new has a lease of 1 s for its first 5 s, so a takeover that needs a fresh stand-in or an emptied backup takes at least that.
- A guest can be 24 MiB ahead of a backup at the moment that it turns slow. At 5 MiB/s that is more than 3 s, if the primary dies before the pace has worked it off.
- A backup that has lost its seat and cannot keep up is copied again and again, until the controller keeps the stand-in.

## Details that the manual leaves out

A VM has one stand-in at a time. If it needs a second, the first is kept for good, and the controller names new spares.

When several hosts fall silent together, stand-ins and marks wait for 1.3 s, so that the lease store serves the claims first.

A stand-in that is still being filled is marked out, so it helps a takeover's quorum but no output rests on half a copy.

If the VM's other backup is lost too, or is slow beside a lost one, the stand-in stays at once, and a second is called.

VMs with the fewest current replicas are repaired first. A repair may use the memory that is kept for failovers, but never puts two replicas on one rack.

A primary that is cut from the lease store hands its VM over once a repair is due. If no backup would do, it stays, and reaches the store through one of them.
