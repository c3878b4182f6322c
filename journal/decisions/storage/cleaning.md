# A cleaned log, or reuse of free slots

## The problem

disk.toml should write 1.9 bytes for each byte sent, with each store at twice its live data. Three replicas write what two are sent, so that
allows 1.27 for each byte logged. The store writes 1.44, which is 2.2 for each byte sent. **The target is missed.**

## The two designs

`src/storage/bench/slots.cc` (commit d6b3cae, and removed since) places the same blocks both ways in a file of twice their size, with real writes and syncs, after overwriting it ten times.
A commit is 24 blocks in runs of 4. *Skewed* is the pattern of disk.toml: half go round the first eighth, and the rest follow Zipf's law. Neither side keeps an index on
the disk, and the log keeps no segment in reserve. There were three rounds in turn, on the disk of [commit-writes.md](commit-writes.md).

| | | Bytes for each | Requests a commit | p50, ms | p99, ms | MB/s of blocks |
|---|---|---|---|---|---|---|
| Uniform | Cleaned log | 1.25 | 1.1 | 0.28, 0.27, 0.26 | 1.10, 0.85, 0.60 | 301, 317, 338 |
| | Free slots | 1.00 | 4.0 | 0.36, 0.31, 0.31 | 0.97, 0.90, 0.62 | 257, 291, 304 |
| Skewed | Cleaned log | 1.43 | 1.1 | 0.27, 0.25, 0.24 | 0.96, 0.65, 0.69 | 305, 331, 348 |
| | Free slots | 1.00 | 4.9 | 0.33, 0.34, 0.30 | 0.93, 0.61, 0.61 | 283, 276, 317 |

So the store is already at what an ideal greedy log does on this pattern. I had expected skew to help. It hurts, because short-lived and long-lived blocks
arrive in one commit and so share a segment, which is soon half empty and then stays so.

Free slots would meet the target, and are a fifth slower to commit. They would also need a log beside them for records and patches, so a commit would be one more request,
or a second sync. A block that compresses would fill its slot all the same. And a flash drive cleans its own log beneath scattered writes, so some of the saving would
only move into the drive; that was not measured. The log stays, since the wait matters most. A host that is bound by bytes can raise `storage.log_mib`.

## Which segments to clean

`storage-bench blocks|skewed --least 16MiB --segment 512KiB --seconds 45`, one run each. The figures are the sweeps' bytes for each byte appended.

| Order | Uniform blocks | Skewed |
|---|---|---|
| The emptiest first | 0.49 | 0.46 |
| Live / dead / age | | 0.44 |
| Live / dead² / age, which is how fast waiting would lower the cost (in use) | 0.42 | 0.44 |

Sweeping twice as often, to keep fewer segments empty, cost 0.51 against 0.47 on the skewed load with whole segments: the leaves took what the room gave. Separating
short-lived blocks as they arrive would need two writes for each commit, and was not built.

## A nearly full store

A volume of 560 MiB with 420 MiB of pages stopped taking checkpoints for good, in a test on separate machines. A sweep kept only two segments to clean into. It could fill as many
as it freed, and after such a sweep no other began. Now a 32nd of the store is kept for that. A tight store cleans only if the counts prove that it frees more than it fills, and
goes on for as long as they do, so it can neither stall nor spin. My first version made that proof only when little room was left, and spun for ever when a large VM waited with more.
The same volume now keeps all its VMs protected. The store also leaves some of the volume alone, since it had taken the last byte from the event log.
