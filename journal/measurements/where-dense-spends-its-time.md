# Where dense.toml spends its time

**Problem.** [An 8 s run](timing-the-data-path.md) of dense.toml did 77% of its blocks, with a p99 of 71 ms and 89 µs a block. The goals are all of them, 15 ms and 20 µs.
All 60 VMs had never been profiled on a quiet machine.

## Runs
Commit ceca9532 with switches, on 32 virtual AMD EPYC cores that ran nothing else. The data was in RAM, the warm-up took 3 s and the run 20 s, of which `perf` sampled two.
Each row is **one run**, so it gives a direction and no range.

| | p50, ms | p99, ms | Work | Cores | µs a block |
|---|---|---|---|---|---|
| As it is: two frames of up to 512 KiB in flight | 6.3 | 18.2 | .825 | 20.6 | 83.5 |
| Three of 1 MiB, which never shrink | 7.6 | 19.0 | .955 | 23.0 | 80.2 |

Neither lost or repeated anything, or had a failover.

A third run also forced windows of at least 4 MiB and epochs of 512 KiB, and turned polling off. It failed: a minute after the load had ended none of the 60 VMs was protected,
and it was stopped before its report. The hosts were sending about half as much, as if one had dropped out. The cause was not traced, so it is not known to need those switches.

## The profile
Cores on all three hosts, from two seconds of the first run. They add up to 22.

| Threads | Cores | Of which |
|---|---|---|
| Bulk connections | 5.8 | AES-GCM 1.7, `memmove` 1.0, the kernel's copies 0.7 |
| The log's writers | 4.1 | The cipher 0.9, the kernel's copy 0.8, spinning on the lock of `data` 0.7 |
| Sweeps | 3.9 | Leaves about 0.9, the cipher 0.45, clearing and copying 0.7 |
| Runners, with their guests | 2.7 | Interrupts, sleeping and waking 0.7, comparing memory 0.3 |
| The core | 1.7 | Waking others 0.3, `memmove` 0.2 |
| The store's loop | 1.6 | Waking others 0.4, the index 0.25 |
| Guests' reads | 1.2 | Sleeping and waking 0.2 |
| Others | 1.2 | |

Early in the second run, while the files grew, spinning on that lock took 2.8 cores.

## What it shows
- The guess that the one core loop limits dense.toml was wrong. No thread was busy for over 58% of the time.
- The log limits the work. More bytes in flight did 16% more, at about the same wait. The run does not tell the three changes apart.
- The ciphers and the kernel's copies take about 4.7 of the 22 cores, or 18 of the 83 µs. So on this machine 20 µs would leave almost nothing for the rest.
  The other 65 µs belong to the design and not to the hardware, and no one function has over 5% of the whole.

## What is left
None of this is in the product, and none of it was timed.

| Step | Why |
|---|---|
| More frames in flight while the disk is fast | The second run |
| Several data files | The lock |
| Read ahead for peers outside OpenSSL | OpenSSL 3.0 is suspected of moving the rest of its 96 KiB buffer for each record, which would be part of the `memmove` |
| [Gather guests](../decisions/cost/waking-guests-together.md) for longer than 4 ms while the core stays too busy | peak.toml would then degrade by larger batches |

peak.toml and steady.toml were not profiled again.
