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

## Not tried
Moving the outlet's HTTP and TLS off the core thread; sharding VMs over several core threads; feeding the
holder's own replica without a trip through the event loop.
