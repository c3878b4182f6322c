# The peer transport

The problem: a 2 KiB checkpoint must not wait behind a neighbour's 600 MiB burst, which itself must move at
over 1 GB/s to each of two peers, while small messages cost as few thread hand-offs as possible.

Figures are from `net_bench`, on a 32-core machine that other work kept between a quarter and fully busy, so
they are noisy. "Beside it" is the round trip of a 2 KiB message sent every half millisecond during the burst.

## Which thread
| Option | A small message | Bulk |
|---|---|---|
| Everything on the core thread | No hand-off | A burst to two peers takes about 0.8 s of that thread |
| Data connections on their own threads | Two hand-offs each way; not built | Fine |
| A third connection for small data | No hand-off, but a flow's order then needs sequence numbers; not built | Fine |
| A connection moves to a bulk thread while it has over 128 KiB to move, and comes back | No hand-off | Fine |

The last was built. A quiet round trip takes 0.06 to 0.13 ms. A burst ran at 1.2 to 2.1 GB/s on each of two
connections, and at 0.55 to 0.7 when the machine was oversubscribed. A host that never sees one starts no bulk
thread.

## OpenSSL on the socket, or asio's ssl::stream
The guess was that ssl::stream, which copies through a pair of memory buffers and sends one record at a time,
would be slow. It is not. Alternating, three runs each:

| | GB/s a connection | CPU seconds for each GB, both ends |
|---|---|---|
| ssl::stream: one connection, no frames, one reused buffer | 1.42, 1.63, 1.65 | 1.39, 1.19, 1.17 |
| Ours: two connections, frames, a fresh buffer for each message, probes | 1.40, 1.61, 1.15 | 1.40, 1.32, 1.41 |

`TlsStream` stayed for other reasons: it can change threads, as above and for handshakes, and it holds no
record buffers while idle. Its profile is flat: 35% cipher, 38% kernel, 15% copying.

## Queues that nothing can overtake
Taking turns in frames was not enough. Three queues lie beyond the scheduler.

**Unsent bytes in the kernel.** With a sender capped at 1 Gbit/s by htb, the median was 55 ms with a
4 MB allowance and 3.8 ms with `TCP_NOTSENT_LOWAT` at 32 KiB (6.3 ms under cubic rather than BBR). The link
stayed full: 10.4 s for two copies of 600 MiB.

**Bytes in flight.** Most of those 3.8 ms are two 64 KiB packets for each connection, in the shaper. The aim was
2 ms. `SO_SNDBUF` at 64 KiB gave 2.8 ms. At 32 KiB only one packet was in flight, each waited for a delayed
acknowledgement, and the burst took 344 s. A fixed send buffer would also cripple a long link, so the aim was
given up.

**The receiver's socket.** When decrypting is the bottleneck, the kernel grows this queue by megabytes. The p99
beside three bursts at once:

| Option | p99 in each run, ms |
|---|---|
| Left alone | 10.2, 13.9, 6.7, 1.2, 0.7 |
| `SO_RCVBUF` fixed at 512 KiB | 0.3, 2.5, 0.6, 0.7, 0.6 |
| Window clamped to 400 MB/s times the round trip, at least 768 KiB | 10.0, 11.9, 1.6, 7.8 |
| The same, at least 500 KB | 5.3, 5.0, 0.5, 0.4 |

The fixed buffer is best here, but by arithmetic it would hold a link with a 40 ms round trip to 25 MB/s. The
clamp feeds back on itself, because the measured round trip includes the queue: it shrinks only if the receiver
drains faster than the rate in the formula. So the choice is the clamp at 250 MB/s, at least 512 KiB. On a
fully busy machine it gave 5.9 to 8.5 ms, where the wait for a core is not separable from the queue.

## Very large messages
One 600 MiB message in ordinary pages stalled its neighbour for 32 to 59 ms at the p99, probably while the
buffer was unmapped. With huge pages that was 1.4 to 11 ms.

## After a silent partition
TCP doubles its wait after each loss, so after a long cut it may idle for as long again. A timeout on answers
cannot tell that from a paused peer, and reconnecting then would restart a large message for nothing. The
kernel can tell: a paused process's kernel still acknowledges. So a link dials a replacement only when
`TCP_INFO` shows unanswered retransmissions, sends a fresh SYN every 50 ms, and switches only if the old
connection is still silent. After cuts of 0.1 to 5.2 s the first answer came in 50 ms at the median and 126 ms
at worst.

## What is left
Under a scaled-down steady.toml, sending, receiving, polling and ciphers were about a sixth of the daemons' CPU.
