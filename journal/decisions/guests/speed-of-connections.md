# The speed of a guest's connections

**The problem.** The goals were 200 MB/s on one connection, and Redis with 256 clients at 60% of its rate on Linux, with a p99 of 6 ms.
As first wired, a stream into a guest did 90 MB/s, and Redis about a quarter of its rate.

All figures are from three hosts on twelve cores, with data in RAM, on a machine that was shared and had a load of about 100. Linux's own Redis varied from 35,000 to 89,000 writes a second
between runs, with a p99 of 2.6 to 7.0 ms. So they only show the way. [rates.py](../../../lab/harness/rates.py) repeats them.

| Measured | Before | After | The cause, and the change |
|---|---|---|---|
| Redis by a tunnel, 100,000 keys, writes a second | 8,600 to 13,600 | 19,300 to 23,800 | Packets did not count as inputs, so an epoch was cut after some 30 requests, and comparing pages was 57% of the profile. Now a guest with packets to answer runs on, as one with requests does |
| A stream in by a tunnel, MB/s | 85 to 95 | 548 to 563 | The kernel took a whole window into its socket, so checkpoints carried four bytes for each one, and the heap shrank and grew. Now it takes 128 KiB, lets the program read, and keeps its heap |
| A stream out by TUN, MB/s | 123 to 155 | 180 to 192 | The edge spent 8 µs in Linux on each packet of 1,500 bytes. Now it writes runs of segments as one packet, which Linux cuts up again |

The first two changes were measured together, with two small ones: a socket's options are read only when they change, and a busy program is interrupted for packets and flushes less often.
The profile of each case showed only its own cause, but the gains were not measured apart.
The third was timed under a heavier load, in which the tunnel, which it does not touch, fell from 329–386 to 240–265. So 200 MB/s out by TUN is likely on a quiet machine, but has not been shown.

| Where it stands | Linux | Tunnel | TUN |
|---|---|---|---|
| Redis, one client: p50 | 0.07 ms | 1.1 to 1.2 ms | 1.3 to 1.5 ms |
| 256 clients, one key: writes a second | 35,500 to 78,900 | 23,600 to 31,300 | 25,000 to 25,800 |
| The same: p99 | 2.8 to 6.9 ms | 17 to 24 ms | 21 ms |
| A stream in, MB/s | | 329 to 563 | 244 to 353 |
| A stream out | | 240 to 386 | 180 to 192 |

A last run, beside a whole test suite, did about half of that: Redis 9,400 to 14,900 a second against Linux's 35,000 to 45,000, and a stream in 131 to 281 MB/s.

**Redis misses both of its goals.** Beside the run on Linux just before it, it did 39 to 86% with one key, and 25 to 52% with 100,000. The high shares are those in which Linux was slow.

A request costs the guest's one thread about 27 µs here. A fifth of that is in the host's Linux, mostly for the signals of two system calls, and a fifth in comparing the pages of clients that sent nothing in that epoch.
Redis itself takes about 3 µs. And 256 clients that each wait for their reply can have a p99 of 6 ms only above 43,000 a second, however the time is shared.
To get there needs system calls that take no signal, and cuts that skip unchanged pages without reading them. Neither was tried.
