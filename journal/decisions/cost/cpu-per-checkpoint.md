# What a checkpoint costs in CPU

With the disk taken out (`keel bench workloads/steady.toml --dir /dev/shm`), p99 was 2.8 ms at 2,000
instructions a second, but 12 to 40 ms in the spike to 10,000, on 7.9 cores. Each instruction makes two
checkpoints, one for its swap and one for its reply, and each is handled three times.

A profile of the spike showed no hot function of Keel's own. The core threads spent 47% of their time in the
kernel, mostly waking other threads and sending, and a fifth in glibc's allocator. The threads that apply
checkpoints took a quarter of all CPU, rewriting the same few pages (stack, registers, inbox) each time.

## What was changed
1. **Commits are told in batches**, every 80 ms or 512 KiB. A replica applies only when told, and merges what
   it applies together. The appliers' share fell from 26% to 13% (one profile each).
2. **A convoy.** If another VM on the host cut a checkpoint in the last 2 ms, one that holds no swap waits up to
   2 ms for one that does. This is a trade: on a busy host a client's reply can come 2 ms later. No swap waits.
3. **mimalloc** in `keeld`, because buffers are freed by other threads than made them.

A ten-second copy of steady.toml with small VMs, on tmpfs, run alternately. The machine was far overloaded by
other work (load 58 to 74 on 32 cores), so only the direction means anything:

| Build | p50 ms | p99 ms | Cores | Overhead MiB for each VM |
|---|---|---|---|---|
| With 1 | 11.9, 11.2, 6.5 | 650, 498, 264 | 4.5, 4.6, 4.8 | 12.8, 12.4, 12.0 |
| With 1 and 2 | 12.6, 9.6, 5.8 | 1155, 76, 42 | 4.3, 4.5, 4.7 | 12.0, 12.0, 12.2 |
| With all three | 7.8, 6.8, 5.8 | 189, 65, 36 | 4.4, 4.5, 4.8 | 13.4, 13.5, 16.1 |

The guess that the convoy would cut total CPU was wrong, or is hidden: a starved host batches by itself.

The first convoy, which the table measures, had no timer, and counted a VM's own swap as company for its reply.
On a quiet host every reply then waited for the next tick: 20 ms for a lone client, up from 1.2 ms. The bench
times to the bank, so it could not see this; the independent check's client did.

## The busiest core thread

With write-back out of the way, the spike still had a p99 of 20 to 60 ms in some runs and 6 ms in others. Timing each
stage showed every stage that touches a core thread growing together, and the disk flat. One host has the hottest VM, and
its core thread ran at 80%. Its profile was flat again: 30% sockets and TLS, and 10% waking other threads.

Five changes were put behind switches (6e89aa0). Four were run on `workloads/spike.toml`, in turn, three times, on a machine
of their own. The first round is left out: its processors waited 455 s for real ones.

| | p50, ms | p99, ms | Cores |
|---|---|---|---|
| No convoy at all | 4.4, 4.3 | 35, 36 | 9.7 |
| A convoy for each peer | 4.3, 4.2 | 29, 29 | 9.6 |
| ... that also holds back the spare backup | 4.3, 4.1 | 28, 26 | 9.4 |
| Polling on the core thread | 4.7, 4.1 | 17, 21 | 11.3 |
| Short scheduler slices, and batch priority for appliers | 4.1, 4.5 | 27, 38 | 9.8 |
| Spare backup, and polling on the core thread | 3.9, 3.3 | 12, 15 | 10.9 |
| A convoy for each peer, and polling on every event loop | 3.5, 2.8 | 15, 7.9 | 10.8 |
| Spare backup, polling on every event loop, and short slices | 3.9, 2.8 | 9.7, 7.1 | 10.9 |

Polling everywhere and the spare backup were kept. Polling is a trade: it adds about 2.5 cores to steady.toml's six hosts.
It includes the bank's and the generator's threads, so part of the gain is theirs. The spare backup gives up "the faster
of two" in exchange for a third fewer syncs on the commit path.

The fifth, the outlet on the API's thread, was at first dropped: in single runs beside other work it showed no gain, on a
core more. That was wrong. On the quiet machine steady.toml still gave 11.2 and 9.6 ms, all of it from spells of 100 to
300 ms in which the hottest core thread, 78% busy on average, never went idle. steady.toml cut to 11 s around its spike, with
nearly empty VMs, alternately:

| Outlet on | p99, ms | p99.9, ms | Cores |
|---|---|---|---|
| The core thread | 6.5, 10.5, 14.2 | 26, 16, 62 | 9.6 to 10.3 |
| The API's thread (in use) | 4.2, 4.3, 4.6 | 6.1, 6.7, 14 | 10.7 |

Wrong guesses, and things found on the way:
- The first convoy leaked. Any acknowledgement or commit pumped every feeder, so little really waited.
- In the bad spells, 250 messages a second each held a core thread for 0.4 ms, and it found no free connection to the bank
  about as often. Dialling was blamed, and rationed. Timed later, starting a dial took 5 µs: those messages were
  more likely just large batches. A review then found that the ration was spent twice for each dial, so it was removed.
- The bank's hash table of keys was blamed for a stall that came at the same moment of each run. It is now a tree, but the
  stall stayed.

## Not tried
Sharding VMs over several core threads; moving small messages' TLS to a network thread while the core is busy; writing
the state image's snapshot in pieces (a hot VM sends 750 KB of it every 1,000 instructions).
