# A poller for the loops, and other trims

[The last round](what-an-instruction-costs.md) left a flat profile. This one counted system calls and removed what it could.
[Waking guests together](waking-guests-together.md) has the waits, and what stands between Keel and its goals.

## Measuring on a crowded machine
Runs in turn differed by more than any one change. So two builds ran **at the same time**, on the same twelve processors and at a part of the load.
They then share the noise, and the same pair gave the same ratio to within 2%. The figures here are processor time from such pairs, on three hosts with their data in RAM.
Their waits rank nothing.

## System calls
For one request, in the thread that carries its connection:

| | Before, counted | After, by design |
|---|---|---|
| Host: `recv`, `send` | 2.1 | The same |
| Host: `epoll_ctl`; `getsockopt`; `epoll_wait` | 1.2; 1.1; 1.3 | 0; 0; one for each sleep |
| Generator: `epoll_ctl`; `timerfd_settime` | 1.1; 0.7 | 0; one for each ring |

Asio registers a socket again for each wait, and had to be polled after each turn. A leader also passed eight descriptors to `poll` at each sleep.

| Option | |
|---|---|
| Edge-triggered events | Every caller would have to drain its socket, and one that forgot would hang |
| **Level-triggered, and left registered until an event finds no waiter** | No call for the usual wait, and no caller changes |
| Asio's reactor inside that one | A cancelled timer does not show on its descriptor, so it would still be polled after each turn |
| **Asio's reactor on a thread of its own** | Only signals, look-ups and a few timers use it, and they can afford a hand-off |

Commands and tests that run a plain `io_context` keep Asio's waits, since its `run` must know when no work is left.

## What each change gained
| Change | Load | Cores before | After |
|---|---|---|---|
| The poller, the next row, and no wake-up for each of the pulse's datagrams | Half of steady.toml, eight pairs | 2.31 to 3.11 | 2 to 7% fewer; the median wait 0.05 to 0.16 ms shorter |
| A turn wakes each other loop once, at its end or after 0.2 ms | 6,000 instructions a second | 4.30 | 4.16 |
| The bank words and delays its answers on the connection's thread (with the poller) | The same; the bank alone | 0.45 | 0.39 |
| The trims below | The same | 4.39 | 4.22 |
| The same trims | 27,000 blocks a second | 2.55 | 2.45 |

Each trim is too small to time alone. Its share of the profile beforehand is the most that it gained.

| Trim | Share |
|---|---|
| A VM's notes have an index of their kinds | 5% of the core |
| `ranges::copy` from constant characters is a loop over bytes in GCC 12 | 2.5% of the core |
| A batch for the bank is written straight as text | 16% of `keel-api` |
| A thread lends TLS streams the same two buffers | Part of 6% of all, in the allocator |
| A runner reuses the memory of applied blocks | 6% of a writer's runner; none of it showed |
| The core reads epochs of up to 1 MiB itself, not 128 KiB | Nothing in processor time; the median wait 2.5 to 2.3 ms |

## What failed
| Tried | |
|---|---|
| mimalloc for jemalloc | 1 to 2% more time, and three to six times the page faults |
| Huge pages for the heap | 1.5 to 3% less time, but a longer p99 in all three pairs, probably from clearing 2 MiB at once |
| Further batching across VMs on the wire | Not built. steady.toml makes about three sends for a checkpoint, and two are needed |
