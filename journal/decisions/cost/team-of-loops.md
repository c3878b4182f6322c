# A team of loops, in place of shards

The aims were a p99 of 3 ms on 4 cores for steady.toml, and dense.toml at full rate on 12. **All are missed.** The p99 fell by about a tenth at the usual rate and
by a third at a quarter of it, and CPU by a fifth at the usual rate, of which some is the store's work. [The figures](../../../docs/performance.md) are of
b61f876, before stand-ins and the last changes to the store, with eight threads in the generator, and trace points that were switched off.

## Measuring on a noisy machine
The same build used 4.6 to 6.0 cores from one minute to the next, so runs in turn could not rank designs. Two things could:

- **Switching within a run.** Every process reads the monotonic clock, and uses one design in even spells of 200 ms and the other in odd ones. Each instruction is
  traced through ten steps, and waits and CPU time are sorted by spell.
- **Two clusters at once** on the same cores, for choices that are made at the start.

The workload is the small form of steady.toml. Waits marked † run from the API's thread, and so leave out the generator's 0.2 to 0.4 ms.

## The bottleneck
At 2,000 instructions a second, without polling, 4.6 cores went to 77,000 wake-ups a second, at 30 to 100 µs each. No function of Keel's had more than 2%.
Pinning each daemon's threads to one processor cut that to 3.8 cores with the same median and a worse p99 (5.5 against 4.1 ms). So the cost is in waking idle virtual processors and running with cold caches.
The slowest 1% spent over two fifths of their wait in the backup's log, which [the store](../storage/commit-writes.md) then took up.

In the spike the limit is another: the busiest core thread was 85% busy, and the others nearly so. About half of that was sockets, TLS and the store's index.

So a quiet host needs fewer threads, and a busy one more.

## Options
| Option | Result |
|---|---|
| A `Node` for each shard of the VMs | Not built. Lives, leases, peers' health and the one log are shared by all VMs, and were being rewritten. It also splits the batches that share a message or a sync, and adds wake-ups to a quiet host |
| HTTP and the outlet on the core | [Tried before](threads.md#options): 0.4 cores fewer, and a worse spike |
| Threads pinned together | Above. It cannot be a default on a machine that others use |
| Huge pages for the heap | 1 to 3% less CPU. With the usual arenas, 19 MiB of overhead for each VM in place of 8 |
| **Loops that help each other** | Below |

An idle thread runs the tasks that it has just posted to another loop, if that loop is free. A thread with a backlog wakes the other loop's thread instead. No constant says when a host is busy.

| At 2,000 a second, switched within a run | | Without help | With |
|---|---|---|---|
| The core and the API | p50; p99†, ms | 2.53; 5.1 | 2.42; 4.5 |
| | The daemons' cores | 4.01 | 3.89 |
| ... on a slower machine | p50; p99†, ms | 4.8; 14.9 | 5.0; 15.5 |
| | The daemons' cores | 5.93 | 5.97 |
| With the peers' connections and the store as two more loops | p50; p99†, ms | 2.57; 8.1 | 2.26; 6.8 |
| | The daemons' cores | 5.05 | 4.53 |

Help alone gains little, and on the slower machine nothing. Its use is that a further loop then costs a quiet host only 3% more CPU (two clusters at once: 3.27 cores against 3.16), so the core could be split.
With 8 s around the spike, two runs of each in turn:

| | p50, ms | p99, ms | p99.9, ms | Cores |
|---|---|---|---|---|
| Peers and store on the core, polling | 6.1, 6.0 | 19, 14 | 55, 27 | 10.2, 10.2 |
| **On loops of their own, polling** | 5.6, 5.3 | 14, 14 | 22, 19 | 13.0, 12.9 |
| On loops of their own, no polling | 5.8, 5.8 | 17, 18 | 28, 34 | 11.4, 10.9 |

This is a trade: 2.7 more cores in the spike, for a median a tenth lower and a shorter tail. Two runs do not establish a gain at the p99. The steps that pass through the core became twice as quick, and the logs,
which share one disk, became slower by a third of what that gained.

## Polling
At 2,000 a second no thread's events are now close enough together to poll: switching it changed neither CPU (4.96 and 4.93 cores) nor the wait. In the spike it
costs 1.8 cores and takes a fifth off the p99, as the last table shows. So it stays. Polling after idle spells of up to 0.7 ms in place of 0.3, on the slower machine, gave a p50 and p99† of
4.0 and 10.4 ms against 4.5 and 12.9, for 1.7 more cores in the daemons. That was left, since CPU is already far over its target.

## Wrong guesses
- That arming a socket again at each read was costly. It is under 1% of the core; nearly all `epoll_ctl` calls were wake-ups.
- That hashing and decompressing twice mattered. They are about 5% of the core thread in steady.toml and in dense.toml.
- That twelve reserved cores could stand in for the machine in a spike. Threads waited for a processor longer than they ran, while three of the twelve were idle.

## What is left
- Two syncs in series on one disk are two fifths of the median, and the backup's log is still the largest part of the tail.
- In dense.toml the core thread is no longer the limit. A profile of a small form gave the log 2.4 cores, TLS for bulk data 1.9, sweeps 1.3, the core 0.9 and runners 0.8, at about a
  third of the rate. Guests then wait for their epochs to be allowed. Why even six VMs a host are held back was not found.
- The bank parses JSON on its ledger's thread, which is half busy in the spike.
- Beast's server and Asio's TLS stream were not tried in place of ours.
