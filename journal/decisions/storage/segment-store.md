# The log is the store

## The problem

Every byte went to a log and then to a flat image, and a patch of 50 bytes cost a scattered write of 4 KiB. Three replicas
write what two are sent, so 1.5 bytes written for each byte sent is the floor. Release 0.1.0 wrote 2.4 under disk.toml
and up to 10 under churn.toml. [host-log.md](host-log.md) and [image-write-back.md](image-write-back.md) describe that store,
which is gone but for what the migration reads. [docs/internals/storage-format.md](../../../docs/internals/storage-format.md) describes the new one.

All figures below are from a 32-core virtual machine that was shared with other work, at load averages of 25 to 90.
Counts of bytes do not depend on that. Times do, and are given only where both sides ran side by side or in turn.

## The choices

**One pass does all the background work.** A sweep merges the index, folds chains, cleans, and counts what is live. It reads views that
never change and publishes only a new root, so a crash just forgets it. Space is freed by mark and sweep: a segment is free when the
new root does not name it, and no reference count can drift. The price is that each sweep reads every leaf, 0.4% of the
store or more. A store of 100 GiB has not been timed, and may need to skip leaves that are unchanged and name no cleaned segment.

**No rate is tuned.** Fullness sets how much a sweep moves. [cleaning.md](cleaning.md) says what it moves, and compares the log with reuse of free slots.

**Large checkpoints go in the log, in shares of a frame.** [host-log.md](host-log.md) set that aside for bulk files. It is one mechanism fewer, but
two syncs now carry at most 1 MiB, so a disk whose sync takes 10 ms is held to 100 MB/s. [commit-writes.md](commit-writes.md) has the rest.

**A key for each replica, for deletion.** A replica's bytes are in nearly every segment, so removing them would rewrite the whole
store for each deleted VM. Segments of its own for each VM would need a sync for each. Destroying a key takes one write.

**Runners read through the daemon.** They can no longer be given a file. A read is now a round trip over a socket to a thread of
that runner's own. Each answer says how far zeros go on, so fresh memory needs no question. Resuming still loads only what is touched.

**Applying never reads the disk**, so it needs no hand-off. [patch-chains.md](patch-chains.md) says how small patches are kept.

## Bytes written by its first form

That left each patch in the log, in chains of up to 32 links.

`storage-bench blocks|patches --least 16MiB`, one run each of 12 to 30 s, counting the second half. Both choose pages uniformly, with
bytes that do not compress. Multiply by 1.5 to compare with bytes sent between hosts.

| Load | Folded at | Held, times the pages | Log | Sweeps | For each byte sent |
|---|---|---|---|---|---|
| `blocks`: whole blocks | | 2.0 | 1.01 | 0.34 | 2.0 |
| `patches`: 16 to 1,024 bytes | 1 link: the page is rewritten at each sweep | 7.7 | 1.09 | 4.09 | 7.8 |
| | 8 links | 2.5 | 1.12 | 2.05 | 4.8 |
| | 32 links (in use) | 2.5 | 1.12 | 2.01 | 4.7 |
| | 32 links, when the sweeps fell behind on a busier machine | 4.2 | 1.04 | 1.23 | 3.4 |

disk.toml cut down to two VMs of 192 MiB on three hosts, counted for 20 s after 45 s of overwriting, wrote 2.24 bytes for each byte
sent, against a target of 1.9. That is one run, on the real disk. Before freed segments were dropped from the page cache it counted 3.6.
The full disk.toml and churn.toml were not run.

**The target of 3 for small patches is missed at twice the live data.** There, 8 links and 32 cost the same: cleaning a segment
moves a page's base, and so folds its chain, long before the chain is 32 links. Chains also take the room that cleaning needs. More room
helps, as the last row shows. Keeping moved pages apart from short-lived leaves and hot pages is the next thing to try.
Rewriting the page fell behind, which is why it held so much, and its bytes would be higher if it had kept up.

## What went wrong on the way

- A damaged leaf marked all 256 of its pages lost, also those past the image's end, which no copy ever sends. The simulator found the endless repair.
- The free room on the disk was read only when a segment was taken, so a waiting checkpoint never saw it return.
- Taking a segment could end the room that had admitted its frame. The empty segment was swept, and taken again, for ever.
- The log waited for the file to grow by all that a sweep might need, which stalled it for 0.5 s.
- A restarted replica's copy sent the last checkpoints again, since only flat images had kept what was applied but not yet logged as such.
- I expected buffered writes to count as their own size. A small write into a large folio left by an earlier lap dirties all of it.

## Not done

- `keel-sim --seed 9248` fails, the only one of 20,000. The lease store goes back 55 ms after a VM is created, and a second create of that name
  reaches it before any host has noticed. The second VM never runs, and the rebuild restores the first, but the audit allows no such record.
  The store takes no part except by its timing: with the flat images, none of 80,000 seeds met that race.
- A copy hashes a replica's pages again on each pass.
- A store that other files fill so fast that a sweep cannot write its own leaves waits until the disk has room.
