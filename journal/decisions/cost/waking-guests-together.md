# Waking guests together

peak.toml had a p99 of 2 s on only 20 of 32 processors, and its generator was 14 to 25 ms late.

## Which thread
The first guess was the generator: one of its eight threads had the busiest VM and an eighth of the others, about 10,000 instructions a second at 90 µs each.
It now has a thread for each 4,000 a second, and shares the VMs out by rate. The report's `busiest_thread` then showed at most 0.51 for the generator and 0.43 for the bank,
and the p99 was still over 2 s.

The busiest thread was one host's core, at 0.5 to 0.7, and the wait was in front of it. It does not reach 1 because it also waits for a processor:
on a crowded machine, for about as long as it runs. Waking runners was 11% of its time, waking other loops 10%, and sleeping 7%. Cutting and committing checkpoints was half.

## Options
A machine with 32 virtual processors that ran nothing else, with peak.toml's rates, small VMs, 4 s, and the data in RAM. Its host had other tenants, who took
6%, 3% and 1% of the processors in the three rounds. Every row has [the poller and the trims](a-poller-for-the-loops.md).

| | p50, ms | p99, ms | Cores |
|---|---|---|---|
| Each input wakes its guest at once | 843, 29, 26 | 3,720, 2,060, 2,350 | 15.8, 18.0, 18.4 |
| A busy core wakes them together, after up to 2 ms | 48, 33, 17 | 2,900, 2,030, 1,350 | 17.0, 17.6, 18.0 |
| **After up to 4 ms** | 27, 15, 9.6 | 1,460, 415, 25 | 17.1, 18.4, 19.3 |
| 2 ms, and one uncommitted checkpoint for a VM | 17, 15, 8.8 | 852, 725, 22 | 17.5, 17.8, 19.1 |
| 2 ms, and runners at the daemon's priority | 23, 16, 11 | 1,350, 554, 33 | 17.7, 18.5, 19.4 |

So 50,000 a second is now at the edge of what that machine does, and a few percent of stolen time tip it over. The generator was 2 to 4 ms late when the cluster kept up, and 14 to 29 when not.

On three hosts and twelve crowded processors, 20,400 a second had a p99 of 35, 83 and 802 ms without the delay, and 23, 21 and 28 with 4 ms.

## Choice
4 ms, reached at a load of 0.9 and beginning at 0.5. A quiet host pays nothing. One checkpoint at a time would cost each distant or slow backup a second round trip, and
[runners yield to the daemon](../guests/spinning-guests.md) for a reason.

Those runs began at 0.4, counted other loops' work on the core's thread, and delayed every sleeping guest. That would have slowed steady.toml, and quiet VMs on a busy host.
So only the core's own work counts, and a guest's first input in 20 ms wakes it at once. The final rule was not timed on the quiet machine. With the first two of those changes,
22,100 a second on the crowded one gave 32 and 41 ms, against 57 and 30. One service with 1 or 64 waiting clients made as many payments as before.

Hiding inputs from running guests until then too was worse, at 125 and 352 ms.

## steady.toml
The same quiet machine, with small VMs and 7 s that include a spike.

| | p99, ms | Cores |
|---|---|---|
| As it is, without the delay | 12.4, 10.2, 6.3 | 8.5, 8.2, 8.0 |
| One uncommitted checkpoint | 14.3, 9.0, 8.2 | 7.9, 7.7, 7.7 |
| Runners at the daemon's priority | 15.8, 7.1, 8.4 | 8.2, 8.3, 8.0 |
| Loops leave the core's thread at half load | 14.7, 7.9, 9.0 | 9.0, 8.8, 9.0 |
| They never do | 23.4, 10.9, 15.4 | 7.0, 6.7, 6.8 |
| Every loop polls for 1 ms | 21.7, 7.3, 7.1 | 11.3, 11.7, 11.7 |

None is better on both counts, so none was taken.

## The goals that are not met
| Goal | What the profile shows |
|---|---|
| steady.toml on 4 cores | Without its spike the runners take 1.2 cores, and etcd, its gates and the pulse 0.4. The daemons take 4.2, in 50,000 turns a second that each begin with cold caches. No part has over 9%. Even with no hand-off between their loops, the whole took 6.7 or more |
| Its p99 at 3 ms | An instruction wakes ten threads in turn, the generator's and the bank's included. Outside the spike the p99 was 4 to 5 ms, and 3.2 at best when every loop polled |
| peak.toml at 10 ms | An instruction takes 390 µs on the hosts and about 130 in the generator and the bank, which is 26 of the 32 processors. Threads then queue at each of those ten steps |
| A block at 20 µs | At 90,000 a second, TLS and TCP took 12 µs, the runner with its guest's own work 10, and the core 10, before the store. The trims took off 4% |

These are limits of this design on that machine, and not of the hardware. Sharding the core would end the collapse of one busy host, but not lower the cost of an instruction.
It was not built, since leases, paths and every route share the core's state. Fewer steps need a backup that writes from the thread that reads its socket, and clients that send many requests on one connection.
