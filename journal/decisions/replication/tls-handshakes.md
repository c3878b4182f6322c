# TLS handshakes

The problem: at 10,000 instructions a second the load generator collapsed, with a median of 950 ms and most
of its time in libcrypto. HTTP/1.1 needs a connection for each request in flight, so a slow moment opened
connections, each stalled the event loop, and that opened more. Separately, `keel status` on 200 hosts, which
makes 400 peer connections, reported nearly all of them down.

A new connection and one request, median of each of three runs of `net_bench http`:

| Option | ms |
|---|---|
| Full handshake | 5.7, 6.7, 5.6 |
| Resumed with a ticket | 5.2, 5.8, 5.0 |
| Resumed from a cache in the server | 5.7, 6.2, 5.6 (it probably never resumed) |
| Full, with X25519 named first | 1.9, 1.9, 1.8 |
| Resumed, with X25519 | 1.4, 1.2, 1.4 |
| The same, computed on other threads | 1.5, 1.7, 1.7 |

The wrong guess was that certificates were the cost, so that resumption would be the cure. A profile showed two
thirds of the time in `EC_POINT_mul`, for the key exchange: left to itself, this OpenSSL chose a curve that it
computes with generic code.

Even a millisecond is too long for a loop that owes a 5 ms p99. The peer transport first had handshake threads of
its own, with their own event loops (commit 7f176cc), which left HTTP stalling. Now every stream hands each step of its
handshake to three shared threads. That costs 0.3 ms a connection and less code, and the worst request while a
pool grew to 32 connections fell from 50 ms to under 4. `keel status` on 200 hosts took 0.2 s once the curve was
changed.
