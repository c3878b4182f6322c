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

## A second look

The machine was still shared, with a load of 40 to 140, and its one last-level cache with it. The same build did 24,000 or 51,000 writes a second within twenty minutes.
So each change was timed in turn with the build before it, and **no figure here is from a quiet machine.**

The runner is busy for two thirds of the time, and no other thread for more than 55%. The clients move nearly in step: the guest serves a batch, is cut, and waits while that commits and the clients answer.
By `perf`, with 256 clients through TUN, before the changes:

| Share of the runner's time | One key | 100,000 keys |
|---|---|---|
| Comparing open pages | 23% | 36% |
| Linux, nearly all for the signals of one `read` and one `write` | 24% | 18% |
| The rest of the runner: the gate, and making patches | 23% | 18% |
| The guest's kernel, with a flat profile | 17% | 14% |
| Redis | 12% | 13% |

### Comparing pages

A small program compared 3,500 scattered pages with their twins. These are its medians, from two runs where there are two.

| Way | ns a page | |
|---|---|---|
| As it was: the next page is fetched into the second cache | 510, 454 | |
| No fetching ahead; two pages ahead | 1,010; 598 | Worse |
| Aligned twins; and in order, in huge pages | 501; 458 | |
| Fetching into the first cache too | 439, 344 | **Kept** |
| That, with twins in order in huge pages | 315 | Not worth a pool of their own |
| Reading only the page, as a keyed hash would | 267 | A right answer would rest on chance |

An [earlier trial](a-services-commit.md) of that hint was lost in the noise. In four pairs of runs through TUN:

| Writes a second | Before | After | The runner's µs for each |
|---|---|---|---|
| 100,000 keys | 30,700; 29,700; 33,000; 26,900 | 34,900; 34,600; 36,100; 32,300 | 21.8 to 26.3, then 21.6 to 22.5 |
| One key | 40,700; 49,900; 50,800; 45,400 | 52,900; 49,900; 49,100; 52,300 | 15.3 to 18.6, then 15.2 to 16.5 |

So it gains 10 to 20% with many keys, and nothing certain with one. There the signals now lead, at a quarter, and comparing is 15%.

### A stream out

My guess was the peer's window, or losses. Neither was it: Linux offered 28 MB, and saw no gap. The guest made only 200 checkpoints a second, of 1.1 MB each.
It counted as serving, because ACKs kept coming, so one epoch took its whole overdraft, which is the replicas' whole window. Now packets earn no overdraft once an epoch has 256 KiB of output.

| MB/s out, in turn | Before | After |
|---|---|---|
| TUN, in two sets at a load of 75 to 90 | 219 to 270 | 258 to 421 |
| A tunnel, in the same sets | 353 to 508 | 314 to 491 |
| TUN, as the load rose to 140 | 153 to 190 | 106 to 314 |
| A tunnel, then | 222 to 271 | 165 to 329 |

TUN gains about 30%, and a tunnel may lose a tenth. A limit of 512 KiB could not be told from 256. Redis's `GET` of 2 and 16 KB did not change.
In a last run, at a load of 116, a stream in did 230 to 404 by TUN and 349 to 475 by a tunnel, and one out 184 to 302 and 215 to 311. So **200 MB/s is met, except in some runs at a load above 100.**

### Beside Sentinel

From [sentinel.py](../../../lab/harness/sentinel.py), in three rounds at a load of about 90. The rival is Redis 7.0 with one replica, `appendfsync always` on both, and three sentinels that wait 200 ms, where their default is 30 s.
Keel has three hosts, and is reached by a tunnel.

| Writes a second (p99, ms) | Redis alone, with no log | With Sentinel | As a guest |
|---|---|---|---|
| One client, data in RAM | 9,200 to 11,200 (0.2 to 0.5) | 6,500 to 7,500 (0.5 to 0.7) | 770 to 910 (2.4 to 3.4) |
| 256 clients, one key | 52,900 to 60,400 (4.3 to 5.3) | 54,000 to 62,000 (4.3 to 6.2) | 27,900 to 33,100 (15 to 20) |
| 256 clients, 100,000 keys | 50,200 to 50,900 (5.5 to 7.6) | 53,600 to 59,700 (4.8 to 6.2) | 20,000 to 24,700 (20 to 27) |
| One client, on the shared disk | 7,700 to 10,800 (0.4 to 0.7) | 1,450 to 2,500 (1.1 to 2.5) | 300 to 410 (6.9 to 8.3) |
| 256 clients, one key | 48,100 to 57,400 (5.2 to 6.1) | 40,200 to 46,500 (11 to 30) | 16,900 to 24,600 (23 to 83) |
| 256 clients, 100,000 keys | 54,400 to 66,100 (4.0 to 6.0) | 19,600 to 46,800 (10 to 146) | 14,800 to 17,500 (33 to 49) |

The native rates are probably those of `redis-benchmark`'s one thread, since the log costs nothing in RAM. For the faults, 16 clients each add numbers to a list, which is read back.

| The primary is | Sentinel: outage; writes in doubt | Keel |
|---|---|---|
| Killed | 1.41 to 1.44 s; 16 | 0.38 to 0.41 s; none |
| Frozen for 3 s | 1.56 to 2.09 s; 48 to 64 | 0.34 to 0.42 s; none |

**Neither lost or repeated an acknowledged write.** I had expected Sentinel to, since it answers before its replica has the write. But on loopback a killed process's last bytes still arrive,
and these clients leave a frozen primary after 0.5 s. A cut link was not tried. The tunnel's own host was the one that was killed, so Keel's outage includes the tunnel's 0.3 s of patience.

### What bounds the misses

With data in RAM, Redis does 51 to 60% of its native rate with one key, and 39 to 49% with 100,000. Its best p99 in any run was 9.5 ms. **Both goals are still missed.**

- A request costs the guest's one thread 15 to 22 µs at best. In step, 256 of them take 3.9 to 5.6 ms before any commit, so a p99 of 6 ms needs that about halved.
- No one part is that large. System calls without signals would save a quarter, but need the program's code rewritten as it runs. Comparing on a second thread would save up to a sixth, and the sandbox allows none.
- Faults in place of comparing would not help, by arithmetic: with 100,000 keys a page of values is written in about one epoch of five, and a fault costs 5 to 20 comparisons.
