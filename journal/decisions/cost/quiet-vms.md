# What a quiet VM costs

`workloads/rack.toml` was expected to need over 20 cores for 2,000 instructions a second. A copy with 50 hosts and
1,000 VMs, on tmpfs, used 5.2. With no load at all it still used 1.4, and the profile had no hot function: a core thread
woke 900 times a second, and each wake-up cost about 75 µs with cold caches. So the gains are in doing fewer things.
Figures for 50 hosts and for `idle.toml` are from a machine that other work was loading, so counts are firmer than cores.

## Checkpoints that nobody waits for

A VM there touches two pages and writes one block a second. Each of those was cut 25 ms later as a checkpoint of its own:
three syncs, eight messages and three applies, for a few hundred bytes. They were 12,000 of the fleet's 16,000 a second.

The 25 ms exist to bound the work that a failover repeats, and a sleeping guest does none. So sleep no longer counts while
the epoch is small and has no input, output or console text.

| Longest wait | 50 hosts: wake-ups a second of log threads; of core threads | 200 hosts, one run each: of log threads; cores |
|---|---|---|
| 25 ms | 10,600; 45,800 | |
| 1 s | 5,200; 28,700 | 20,400; 22.3 |
| 5 s, in use | | 13,900; 17.9 |

No promise changes, since nothing outside has seen such an epoch. The price is that an export of a running VM can lack
5 s of changes that led to no output, and that an epoch with output can carry up to 16 more pages.

Not built: cutting on a grid that all of a host's VMs share. At 25 ms only one or two would meet in a slot.

## Ticks

Every replica was ticked 50 times a second. A VM at rest is now ticked once after each heartbeat. Ticks are now 18% of an
idle host's core thread, and nearly all the rest is heartbeats with its eight peers. Halving those would save about a
tenth of the fleet's CPU, but take 100 ms from the margin of every lease, so they stay.

Readers of events were served by polling the file 20 times a second, which was 2% of all CPU. They are now woken.

## Memory of an idle VM

`idle.toml` has 60 VMs of 2 GiB, and allows 4 MiB each.

| | MiB for each VM |
|---|---|
| At first | 14.5 |
| With jemalloc for mimalloc | 3.0 after 20 s, 3.7 after 35 s, 4.3 and 4.6 after 60 s |
| ... and freeing page tables | 3.5 after 60 s |

Each daemon had kept about 250 MiB from set-up, and has 15 with jemalloc's background thread. The likely reason is that
mimalloc frees a thread's memory only when that thread next allocates. On a small steady load, three alternating runs
showed no difference in CPU that stood out from the noise: 4.8 to 6.1 cores before, 5.8 to 6.0 after.

The rest was first blamed on etcd, which is indeed 1.3 MiB of the figure. But it varied because some runners had 4 MiB of
page tables: scanning for a burst marks every absent page. They are now freed where no page was ever loaded.
