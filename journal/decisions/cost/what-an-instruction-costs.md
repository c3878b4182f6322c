# What an instruction and a block cost

peak.toml asks for 50,000 instructions a second, and waited for seconds. A block cost 53 µs, against a roofline of 8. The figures here only showed the way:
they are from the same [crowded machine](one-thread-while-quiet.md), and no whole workload fitted on it.

## The profile
With call graphs, as shares of the daemons' four loops. Both are flat.

| % | 2,000 a second | 10,000 a second |
|---|---|---|
| Clients' sockets, TLS and HTTP | 8 | 21 |
| The bank's | 8 | 10 |
| Peers' sockets, TLS and encoding | 21 | 12 |
| Admitting a request | 4 | 7 |
| An epoch, from the ring to the log | 11 | 10 |
| Appends and acknowledgements | 11 | 13 |
| The store's frames and index | 21 | 14 |
| Ticks, and waiting for events | 11 | 7 |

At 17,000 a second on three hosts, an instruction took 90 µs of the core, 100 of the API's thread, 60 of its runner, and 107 of the generator. The busiest host of
peak.toml has about 15,000 a second, which allows each of its threads 65 µs. So the API needed more threads, and the core less work.

Overload also fed itself. Slow answers made the generator open more connections, each of which was then idle for longer. An operator's or a host's request on an idle connection
made the server probe its caller with a change of TLS keys, which only a few routes ever asked about. That was an eighth of the work for clients.

## The changes
"Share" is what the profile gave that work beforehand, and so the most that the change can gain. The noise was larger than any one of them.

| Change | Share |
|---|---|
| Three loops carry clients' connections, and read requests for inboxes | Splits two thirds of the API's thread three ways; 3% of the core |
| A caller is probed only if its route asks | 2.5% of the loops, 2.3% of the bank |
| A quiet socket is noticed without entering OpenSSL | Up to 8% of the generator |
| The bank reads a batch on its connection's thread; its keys are in 1,024 hash tables | 8% of the bank leaves the ledger's thread; 6% |
| A checkpoint is checked where it is decoded | 7% of the core leaves it |
| An answer is put together on its connection's thread | 4% of the core leaves it |
| One wake-up of a runner serves all inputs until it runs | Part of 5% of the core |
| Packing uses a buffer that it keeps | 2% of the core |
| A connection stays on its bulk thread between large messages | Four hand-offs for each message over 128 KiB |
| AES-GCM from Intel's IPsec library | The bulk threads took 2.2 cores before and 1.4 after, at 90,000 blocks a second. Epochs had become shorter too |

With the first four, the cipher, [one thread while quiet](one-thread-while-quiet.md) and the shorter queues together, at 13,500 a second on three hosts, in this order:

| | p50, ms | p99, ms | Cores |
|---|---|---|---|
| After | 2.8 | 9.2 | 5.7 |
| Before | 3.4 | 14.9 | 7.1 |
| After | 1.6 | 5.4 | 7.0 |

That build took 27,000 a second on three hosts with 6.1 and 23 ms. It used 10.8 of the twelve processors with the bank and the generator, or 0.4 ms for an instruction, and
the busiest core thread ran for two thirds of the time. At 30,000 on six hosts the twelve were full, and the p99 was 2 s.

The other five changes have no figure. They were timed only while other work left the cluster a third of its processors, and both versions then fell behind.

## The cipher
| Option | |
|---|---|
| A newer OpenSSL | Debian 12 has none, and a copy of our own would miss its security updates |
| TLS in the kernel | That kernel did not offer it |
| **A provider that passes AES-128-GCM on to the IPsec library** | OpenSSL still does the handshakes, records and nonces. A test compares the two ciphers at each size. Connections to others' services keep OpenSSL's own, since they may need TLS 1.2 |

## What is left
- The core is the next limit: about 65 µs for an instruction, before the last changes. Compressing is 6% of it, and waking other loops 8%. The rest is maps and callbacks, with no part over 4%. Twice the rate needs a core for each shard of the VMs.
- A block's way through the ring, TLS and TCP was about a third of its cost, the store's half, and the runner's a seventh. TCP is the largest part of the first, and then copies: OpenSSL makes one each way, and gathering records for one `send` another.
- Each wait for a socket is an `epoll_ctl`, at 2% of the work for clients. Base64 is another 2%.
