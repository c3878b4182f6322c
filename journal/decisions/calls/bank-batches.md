# Batches to the bank overlap

## The problem

Latency runs to the bank's decision, but a real bank's answer comes later: the workloads use a median of 2 ms and
a p99 of 10 ms. A stream must be applied in order. If a host waits for one batch's answer before it sends the
next, every slow answer delays the next decision, and the bank's p99 becomes Keel's.

## Options

Measured with a throwaway sender on one stream: 500 Poisson arrivals a second for 5 s, answers delayed by
[2, 10] ms, from arrival to the durable decision. The runs alternated, on a machine that others were using.

| Design | p50, ms | p99, ms |
|---|---|---|
| One batch in flight | 1.59, 1.60, 1.52 | 9.86, 10.76, 12.06 |
| Up to 32 in flight, each on its own connection | 0.26, 0.27, 0.24 | 0.71, 0.83, 12.56 |

The last p99 of the second row is out of line with its median and the other runs. Builds were running on the same
disk, which is the likely cause; it was not traced.

Two more were considered and not built:

- **HTTP/1.1 pipelining** keeps the order, but most servers and proxies read the next request only after
  answering the last, which is the first row again.
- **One HTTP/2 or WebSocket stream** keeps the order too, but asks far more of a bank than two POST handlers, and
  one lost answer would cut off every VM on the connection.

## The choice

Batches overlap. They can then arrive out of order, so the bank holds an early one for up to a second. That is the
only cost to a bank, and a bank that refuses early batches is slower, not wrong. The bound of 32 a stream keeps
what it holds small.

## The reference bank itself

Its own time is in every figure that `keel bench` reports, so it was measured at 10,000 swaps a second of 1,000
bytes (`keel-bank load`), three alternating runs each.

| JSON library | Send to answer, p50 | p99 | Network thread, per swap |
|---|---|---|---|
| nlohmann (commit 2b25ff6) | 0.32, 0.32, 0.31 ms | 0.55, 0.62, 0.69 ms | 58 µs |
| Boost.JSON | 0.27, 0.27, 0.26 ms | 0.46, 0.45, 0.42 ms | 42 µs |

nlohmann's lexer appends a string a character at a time, and perf put about a quarter of the thread there.

A wrong guess: O_DIRECT was expected to beat a buffered write and fdatasync. For 1,200-byte appends into a
prewritten file, interleaved, the medians were 0.080 and 0.082 ms and the p99s 0.20 ms for both; O_DSYNC changed
nothing either. The log stays buffered, which needs no alignment.

The time of a decision is taken before its sync, and reporting it would hide the bank's disk from the benchmark.
A frame cannot hold the time of its own sync, so the next frame does. That also gave recovery its way to tell a
torn write from damage: a frame with a successor had been synced.

The check that the log had not been deleted used `fstat` after every sync. Once a file's times have been read, Linux stamps its next write
precisely, so every sync also wrote the inode. A bare write and sync took 0.38 ms with the `fstat` and 0.26 ms without, in 3.0 and 2.3 requests to the disk.
With seven writers the p99s were 1.25 and 0.57 ms. The bank now asks `statx` for the inode's number alone.

## Details that the manual leaves out
A host that opens with attempt 0 is only asking, and sends nothing. From 0.4 s of silence a host also opens the stream with the same token, up to three times, in case only the answer is stuck. If errors continue, it waits up to 2 s between tries. A service that refuses early batches at once is still safe, but each refusal costs a new
open.

An import looks at a stream by opening it with its own token. To fence a deleted or halted VM for good, it opens the stream with generation 2^53 - 1. It also opens
`{stream}.copied`, `{stream}.copier`, `{stream}.first`, `{stream}.shared` and `{stream}.ended`, which carry no requests: their tokens record that a copy of the VM was allowed to run, and that the VM was fenced.

In `keel-bank`'s log each swap takes its key, its value and about 100 bytes, and the bank keeps every key in memory. A day at 100 swaps of 1,000 bytes a second adds 9 GiB, and at least 8 s to a start. If it is killed within 0.1 s of a sync, those entries have 0 as `durable_ns` until it restarts, and then the time of the restart. `GET /v1/audit` gives `{"entries": [...], "next": OFFSET}`.
