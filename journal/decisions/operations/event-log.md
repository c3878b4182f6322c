# Writing events without losing them or waiting for the disk

The promises are checked from hosts' events after hosts have been killed, so a kill must lose none. But events come from
the core thread, in the middle of takeovers, and a `write` to a busy file system can block for seconds.

## Options

| Design | A kill loses | A stalled disk costs the core |
|---|---|---|
| `write` on the core | Nothing | The whole stall |
| A queue and a writer thread | What is queued | Nothing |
| A ring in a shared file mapping | Nothing, but the tail is unreadable until a restart | A page fault can wait for the journal |
| A writer thread that the core waits for, 20 ms at most | Nothing, unless the disk is slow just then | 20 ms, once |

The first and last were measured, in 150 bursts of ten events (about one hand-over), three runs each:

| | Median | p99 | p99 on two cores shared with three busy loops |
|---|---|---|---|
| `write` | 0.015 ms | 0.05 to 0.06 ms | 0.08 to 0.25 ms |
| Waiting for the writer | 0.10 ms | 0.22 to 0.48 ms | 1.2 to 2.5 ms |

## Choice

Waiting for the writer, which adds a tenth of a millisecond to a takeover. A timeout alone is not enough: a disk that
takes 15 ms for every write would cost the core 15 ms for every event. So after any write slower than 5 ms the core stops
waiting, until the writer has caught up with a prompt one.
