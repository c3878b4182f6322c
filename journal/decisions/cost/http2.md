# Many requests on one connection

In HTTP/1.1 each open request takes a TLS connection. A longer wait means more open requests, so more handshakes, so a longer wait.
That was the cliff under overload and after failovers. The bench hid it with a stock of warm connections, which no real client keeps.

## Choices

**HTTP/2 with libnghttp2, beside HTTP/1.1.** One class has the frames for both ends, and one has what a server does with a request in either version.
A private protocol would have served only Keel's own clients.

**The limit on streams is a credit.** Each connection may hold what all of a server's connections leave free, between 100 and 1,024.
A fixed limit would let sixteen connections pass the API's share, and bring back the 429s, each of which costs a whole request.
A credit alone lets one flooded or paused VM take all of a connection. So the generator lets a VM have at most eight times what is still free.

**What was known of a connection had to be found again for a stream.**

| Question | HTTP/1.1 | HTTP/2 |
|---|---|---|
| Has the caller left? | The kernel has its close | That, or a reset of the stream. All that has arrived is read before any request is begun |
| Can it still be reached? | Its kernel acknowledges a probe | It answers a `PING` |
| How long did the request lie unread? | The kernel's time of the last arrival | A later request would hide that, so a timer bounds the loop's last stall |

Keep-alive probes find a vanished caller only on a silent connection. So the command keeps a connection of HTTP/1.1 for each change.

**Towards banks,** [the manual](../../../docs/internals/network.md#http2) has the rules, and Node's server tests each.
Asking the permit in the library's callback before a frame is sent was rejected unbuilt: by then the head has changed the table of HPACK.

## Wrong guesses

- A cancelled call at first retired its connection, if nothing had been heard on it since. With a slow bank that is every cancel, which is the
  old storm again. Now only the kernel's word, or a whole timeout of silence, does that. The library's own limit on resets had to go for the same reason.
- The library's check for blanks around a value was switched off, to take what HTTP/1.1 takes. But HTTP/1.1 also drops them, so `"k "` was two keys,
  and a repeat that changed version ran again. They are now dropped in both.

## Figures

peak.toml at 20,000 a second, on 12 cores of a machine that was shared, one run each:

| Generator | p50; p99, ms |
|---|---|
| HTTP/1.1, with no warm stock | 43; 1,684 |
| HTTP/2 | 19; 95 |

The rest is from a virtual machine of 32 cores, with data in RAM. Its host had other tenants, and like runs differ several times over.
The one run of peak.toml there, for 4 s, had a p50 of 20 ms and a p99 of 664. So HTTP/2 does not make that workload hold.

**Rationing HTTP/1.1's handshakes.** An address with 256 connections gets one more each 2 ms. peak.toml over HTTP/1.1 for 4 s, alternately:

| | p50, ms | p99, ms |
|---|---|---|
| Without | 12, 141, 55 | 1,105, 2,393, 1,849 |
| With | 12, 40, 25 | 509, 3,069, 1,578 |

The medians are no worse, and the gain in the tail is within the noise. A ration for all callers would have capped clients that keep no connection.

**A flood** of four VMs, at 3.2 and 3.6 times the best goodput, which was 77,000 and 69,000 a second. The worst second kept 87% and 84% of that, where the goal is 90%.
The other VMs had a p99 of 30 and 33 ms, no request got 429, and nothing failed over. The backlog outlasted those runs, so flood.toml now offers about twice the capacity. That form is yet to be timed.
On 12 shared cores, at 1.65 times, the figures were 81% and 48 ms, and 11 ms from 3 s after the backlog.

## Details that the manual leaves out

Keel's own clients give a connection of HTTP/1.1 to each upload, download and operator's change. At an HTTPS outlet:

- Only calls with keys, and reads at their outlet, share a connection. After `HTTP_1_1_REQUIRED` none does, until the next SIGHUP.
- No call waits for a stream, so its permit is asked just before it leaves. If none is free, the host opens another connection.
- An attempt counts as not sent only after `REFUSED_STREAM`, or a `GOAWAY` below its id. A response is whole only at `END_STREAM`.
- An attempt that has timed out ends when a later `PING` is answered. After 2 s without that, the host resets the connection.
