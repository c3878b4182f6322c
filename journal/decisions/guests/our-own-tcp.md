# A TCP of our own

**The problem.** A guest could reach nothing but HTTPS, through an outlet. Clearing houses use message queues, FIX and databases, over connections that must
outlive a host. A connection does that only if all of its state is in the checkpoint, and no packet leaves before its commit.
[The manual](../../../docs/internals/tcp.md) has the rules. The goals are 200 MB/s on one connection, and a thousand connections with small requests.

| Option | Result |
|---|---|
| A library | Debian's lwIP is only a threaded shared library, with a window of 64 KiB and no SACK or timestamps. libslirp is a NAT onto the host's sockets |
| Linux's `TCP_REPAIR` | Linux acknowledges bytes that no checkpoint has, and a socket rebuilt from older numbers hung |
| A relay on a host | The connection dies with that host |
| A prototype of 301 lines | It made 110,081 payments through 30 faults. But it had no SACK recovery, ICMP or budget, and a `TIME_WAIT` of 2 s |
| A rewrite | Chosen. It adds 85 KB of code to the kernel, with its adaptor |

## Choices within it

Only the chosen side of each was built, so the other column is reasoning.

| Chosen | Instead of | Why |
|---|---|---|
| Received bytes go to the user from the packet | A receive buffer in the stack | The kernel's socket and the tunnel each have a buffer already |
| The caller asks for packets | A callback that sends | A full ring only has to stop asking. One ACK covers a batch, and a reply can carry it |
| Chunks from 256 bytes to 64 KiB | A ring, or one string | Those copy when they grow or slide, and a checkpoint would ship the bytes again |
| Deadlines in a tournament tree | A heap or a tree of nodes | Those write into other connections, on other pages |
| `std::map` by the ends | A hash table | No rehash, and no crafted collisions. It is a third of the profile, nearly all at 100,000 connections, where a hash would win |
| RACK over ranges | RFC 6675, or an entry for each segment | A burst is one entry, and RACK also finds a lost repeat |
| The tests' own heap, copied for a checkpoint | Copying or replaying a stack | It is what really happens to a guest |

## Figures

`tcp_bench`, three runs, on two cores of a 2.1 GHz Xeon whose load was about 80. So they only show the way. No VM is involved.

| | Measured | Limit |
|---|---|---|
| Checksum of 64 KiB | 24–27 GB/s | A copy of the same bytes does 33–37 |
| A stream, both ends on one core, MTU 65,535 | 5.4–6.1 GB/s | About 7.4, for two copies and two checksums in the cache |
| The same at MTU 1,500 | 2.9–3.5 GB/s | |
| What a round trip of 5 ms allows | 833 MB/s | 839, for a window of 4 MiB |
| Bytes that change for each byte sent | 1.00 | 1, since every unacknowledged byte must be in a checkpoint |
| A request of 100 bytes and its reply, both ends | 0.9–1.1 µs; 1.5–2.0 among 1,000 connections; 7.6–9.3 among 100,000 | A commit takes 500 µs or more |
| What changes for one such request | 1 page and 158 bytes. Among 1,000 connections, 8 pages and 350 bytes | 100 bytes |
| For 100 requests among 1,000 | 171 pages and 22 KB | |

Among 1,000, most clients are silent for over 5 ms, so each request also brings a lone ACK for another connection.
At 200 MB/s the stack takes well under a tenth of a core. The limit will be the checkpoints, which must carry 200 MB/s to two hosts.

Against Linux 7.3 with Reno, through a TUN device, with a round trip of 2 ms and an MTU of 1,500, in MB/s:

| Path | Keel to Linux | Linux to Keel | Linux to Linux |
|---|---|---|---|
| Clean | 285–356 | 162–214 | 120–142 |
| Clean, MTU 65,535 | 758–907 | 767–978 | 585–721 |
| 5% reordering | 224–308 | 234–315 | 112–199 |
| 1% loss | 5.4–6.3 | 7.0–7.1 | 7.7–8.1 |
| 5% loss | 1.1–1.6 | 1.6–2.0 | 1.8–1.9 |
| 1% loss and 1% reordering | 6.0–6.4 | 6.8–7.8 | 6.5–6.7 |
| 1% loss, no SACK | 3.0–3.3 | 4.8–7.3 | 4.3–4.6 |

The clean rows favour Keel. Linux repeated segments even there, probably because its bursts overflow the device's queue, through which Keel's do not pass.
Under random loss Keel sends about a quarter slower than Linux's Reno, for which the square-root law gives 8.8 at 1%.
Linux with BBR did 96 at 1%, in one run. If lossy links matter, that is the gap to close, in `congestion.h`.

**Linux's receive window can be the limit.** With its own tuning it kept its window at 80 KB for most of a transfer, and Keel sent 33 to 34 MB/s in each of four runs.
From itself Linux got 38 to 73. The table has `SO_RCVBUF` at 4 MiB. The likely cause is that a whole window arrives in one burst, which spoils Linux's estimate of the round trip.
That is not confirmed. Commits release packets in bursts too, so look here first if an upload is slow.

## What went wrong

The first 150 seeds of each scenario passed at once. These took thousands more, or a profile.

| Fault | Found by | Fix |
|---|---|---|
| With no timestamps, Karn's rule kept a pause's back-off: a loss on a path of 40 µs then waited 6 s. The repeats outlasted the peer's 60 s of `TIME_WAIT`, and met a reset | Two seeds of 14,400 | Each answer with no sample keeps only one more doubling. `TIME_WAIT` has its four minutes, and a limit on its count |
| A zero window came on a segment beyond a hole. Every later update had a lower number, so RFC 9293's rule ignored it | Three seeds of about 15,000 with scarce memory | `SND.WL1` never passes `RCV.NXT` |
| Both ends took their windows back, numbered their ACKs by the shrunken windows, and challenged each other until they timed out | Two seeds of 60,000 | The ACK in a recent old segment counts |
| `std::ranges::copy` copied byte by byte under GCC 12, and was 70% of the profile | `perf` | `string_view::copy`: from 1.4 to 5.5 GB/s |
| The library's memory resource asks for aligned memory, which bypasses the kernel's `operator new` | Reading | The adaptor has its own |

The third was foreseen and dismissed, on the guess that either end's next repeat would end it. A repeat has an old number too.
After these fixes 143,000 seeds passed. The fuzzer found nothing in 1.2 million runs under ASan and UBSan.
The control, which does not hold its output, broke in 144 of 150 seeds. In 83 of them the guest saw an ACK of bytes that it had never sent, and aborted.

One new test was wrong. It demands that some segment be lost, but 160 large segments at 2% lose none in one run of 25. It now sends 640 at 3%, and two like it send three times as much as they did.

RFC 9293's rules for arriving segments were checked against its text. For RFCs 5681, 6191, 6298, 7323 and 8985 only quoted passages were at hand, and the others rest on memory and on the tests against Linux.

## Where it differs from the standards

| RFC | For | Where Keel differs |
|---|---|---|
| 9293 | States, windows, Nagle's rule, keep-alives | The ACK in a recent duplicate counts. Only another small segment holds a small one back. ICMP can end a handshake |
| 7323, 6191 | Scaling, timestamps, PAWS, reuse of `TIME_WAIT` | |
| 2018, 2883, 8985 | SACK, and loss detection by RACK with tail probes | A probe waits at least 10 ms, because commits vary |
| 6582 | Recovery with a peer that has no SACK | |
| 5681, 6928, 3522 | Reno, the first window, and undoing a needless repeat | Slow start counts all bytes acknowledged, as one ACK may cover a whole checkpoint |
| 6298 | Timeouts | The least is 200 ms beyond the round trip. After a pause, most of the back-off ends at the first answer |
| 5961 | Challenge ACKs | They are 100 ms apart on each connection, and are delayed but never dropped |
| 6528, 6056 | First numbers and ports, from the owner's secret | |
| 1191 | The path's MTU | It goes no lower than 576. A path that drops large packets with no ICMP is not noticed |

| Rule | Why |
|---|---|
| A lone ACK waits 5 ms | A request and its reply then cost one checkpoint |
| Timeouts count tries: 15 for bytes, and 7 for a SYN | A pause of any length uses up at most one |
| A round trip longer than the timeout is not measured | This end stood still, which says nothing of the path |
| There are no SYN cookies. A flood evicts the oldest handshake | With a cookie, a replayed ACK could open a finished connection again, and repeat its request |
| An ACK of bytes that were never sent aborts the connection | This end has lost some of its past, and could splice another onto the stream |
| Bytes for which there is no memory are dropped, and the window shuts | Only stored bytes are acknowledged. A peer that is told to wait uses up no tries |

The abort needs a segment that is in the window, and that either echoes one of the connection's timestamps or is less than a send buffer ahead.
It therefore misses a VM that has gone back by more than a window of input, which is one reason for `abort_all`. A blind attacker who can forge the peer's address and knows both ports
needs between 2^19 and 2^24 guesses to cause it, against 2^32 for a reset.

A connection takes about 1 KiB. Its buffers begin at 256 KiB each way, grow to 4 MiB, and take memory only while they hold bytes.
All of them share a budget of 64 MiB, and windows shrink as that runs out. Beyond it each connection may still hold 4 KiB each way, so that stuck ones cannot stop the rest.
`TIME_WAIT` lasts four minutes, or until 4,096 later connections are in it.
