# Which thread speaks HTTP

An inbox request is the latency that clients feel. The Node runs on one thread, so a request that is read on
another crosses threads twice: once in, and once out with its reply.

## Options

1. **A thread for the API.** It does TLS, parsing, routing and the role check, and posts the request to the core.
2. **HTTP on the core thread** (commit bd6a997). No crossing. Handshakes are on other threads in both.

Three hosts, six 64 MiB VMs, instructions of 300 to 2,500 bytes and no other work, 6 s a run, the two builds alternately
under one load generator (`keel bench --programs`). The 32-core machine had a load average of about 30 from other
work, so the tails are mostly noise.

| Rate | Design | p50 ms | p99 ms | Cores |
|---|---|---|---|---|
| 10,200/s | API thread | 3.1, 3.4, 2.5 | 60, 31, 10 | 6.3, 5.9, 6.6 |
| 10,200/s | On the core | 3.4, 2.9, 3.1 | 13, 12, 9.6 | 5.8, 5.7, 5.9 |
| 1,980/s | API thread | 1.1, 1.6, 2.4 | 9.6, 9.5, 83 | 2.8, 2.9, 2.6 |
| 1,980/s | On the core | 1.5, 1.2, 1.7 | 4.6, 40, 18 | 2.9, 2.6, 2.4 |

## Choice

The API thread. The medians cannot be told apart, and the other design saves about 7% of CPU. Its tails were lower in
five pairs of six, which may be real on a crowded machine, where each crossing waits for the scheduler. Against that,
it puts 64 MiB uploads, exports, and any number of clients' parsing on the thread that sends heartbeats, and
overload must never cause a failover. That cost was not measured, and the comparison should be repeated on a quiet machine.

## What else was on the core

A run on a saturated disk showed a core thread stalled for 7.6 s. Sampling its kernel stack every 10 ms, and reading the
code, found three ways to block that no design had intended:

- the last `close` of a deleted file, which frees its blocks;
- messages to standard error, when that is a file. They now go through a bounded queue;
- growth of the descriptor table, about 20 ms for each doubling in a process with threads. It is now grown once, at the start.

The last was mended only in the daemon. Much later, steady-crash.toml still showed a stall of 20 ms, always 0.3 s after the crash.
Handshakes and the protocol's 20 ms tick were suspected first. It was the load generator's own table, as its retries opened
connections. The bench and the bank now grow theirs early too. In a short form of that workload, untouched VMs' p99 during the
failover went from 5.3, 8.1 and 4.3 ms to 4.3 and 2.9 ms.
