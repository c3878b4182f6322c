# What a SQLite payment costs

The aim is twice native SQLite's throughput with 32 requests in flight; it was 1.8 times. A payment changes about 100 bytes
and put 17 to 19 KB into checkpoints, on three replicas.

The guess was that the VFS's read-modify-write of blocks was the cost. `perf` put the whole guest, SQLite included, at 22% of
the runner. About 35% went to comparing recently written pages at each checkpoint, and most of those were SQLite's 2 MB cache.

`ledger_bench keel`, three hosts on tmpfs, two or three alternating runs each. The machine's load was 12 to 33, so
throughput is too noisy to rank them; bytes and CPU are for a payment, over both of the benchmark's phases.

| Page | Cache | Log, in pages | Checkpoint bytes | Runner's CPU |
|---|---|---|---|---|
| 4,096 | 2 MB | 1,000 | 16.8 to 18.9 KB | 119 to 159 µs |
| 4,096 | 128 KiB | 1,000 | 28.5 to 28.8 KB | 115 to 119 µs |
| 512 | 2 MB | 1,000 | 9.4 to 10.1 KB | 124 to 137 µs |
| 1,024 | 2 MB | 1,000 | 10.0 to 10.6 KB | 111 to 125 µs |
| 1,024 | 128 KiB | 200 | 16.7 to 18.0 KB | 101 to 107 µs |
| 1,024 | 128 KiB | 1,000 | 12.3 to 12.4 KB | 100 to 105 µs |
| 1,024 | 2 MB | 4,000 | 6.8 to 7.0 KB | 111 to 136 µs |
| 1,024 | 128 KiB | 4,000 | 8.0 to 8.7 KB | 82 to 112 µs |

The last was chosen, since one guest has one core. Against the first, in payments a second at 32 in flight, six pairs gave
5,875 to 4,792; 5,077 to 3,549; 4,966 to 3,389; 4,692 to 6,723; 4,352 to 3,073; and 6,393 to 3,249. The native run has the
same page and log sizes, which cost it 3 to 4 µs of a payment on tmpfs, and keeps its larger cache.

On a quiet machine and a disk, it then made 2.4 to 2.9 times native.

Putting many payments in one transaction was left out. It would speed the native run up far more than the guest, whose
syncs are already shared, and so would answer another question.
