# One epoch for each wake-up

**Problem.** A checkpoint costs the hosts several times what an instruction does, and a busy host still cut one for every three or four instructions.
A trace of a runner's system calls and timers showed that [gathering inputs](waking-guests-together.md) was only half of the cure. A woken guest's first output ended the epoch 100 µs later,
while the guest was still taking the other inputs. So an HTTP service cut twice or more for each wake-up.

All runs here shared their machine with compilers, which took up to 58% of the measured cores. **Counts are good, times give a direction, and waits say almost nothing.** Each figure is one run, with the data in RAM.

## Gathering and lingering
At full load a sleeping guest now waits for 8 ms or 32 inputs, where it waited for 4 ms or 16. An output *lingers* for half the present delay, unless the guest sleeps or finds no input first.
Under half load both are nothing, as before.

| Delay, inputs, linger | peak.toml at 30,000 a second: checkpoints a second | Runners, µs an instruction | All of the hosts, µs | p50 and p99, ms | A three-host form at 10,700, with the delay forced: checkpoints | gateway.toml's at 3,900, forced |
|---|---|---|---|---|---|---|
| 4 ms, 16, none | 6,057 | 72 | 444 | 41, 2,583 | 2,453 | 1,490 |
| 8 ms, 32, none | | | | | 1,959 | 1,488 |
| 4 ms, 16, 2 ms | 5,409 | 63 | 445 | 33, 810 | | |
| **8 ms, 32, 4 ms** | 4,979 | 60 | 449 | 25, 218 | 1,528 | 1,249 |

So there are 16 to 38% fewer checkpoints, and about half of that comes from each change. The longer delay alone did nothing for services.
The guess that this would save 110 to 140 µs an instruction was **not borne out**: the runners' share fell by a sixth, and the whole did not move beyond the noise. The generator's own cost rose by a tenth between the first row and the last, which may hide as much.

An [earlier try](what-bounds-the-peak.md) counted a guest's turn from its waking, and gained nothing. It was timed on guests that take all their inputs within 100 µs or so, and with shorter delays.
Counting from the waking was not tried again, since it would also hold back a service's outputs on an idle host.

## The kernel's timers
A tenth of a service's runner was in `timer_settime`: for each instruction 4.5 calls and two signals. The guest's kernel defers its work on sockets through timers that are due at once.
After running any, it let the threads run for as long, so that timers could not starve them. That was 10 to 70 µs, and each such rest ended with a hardware timer.
If the thread blocked meanwhile, the guest slept out the rest, and that ended the epoch too.

Timers now rest only once they are a millisecond ahead of the threads, then for a whole one, and never while no thread is ready. `timer_settime` went from 8 to 11% of the runner, in three profiles, to under 3%.
A running guest keeps its old kernel, and gains this at its next restart.

**That change made an older bug likely: a payment made twice.** I took the rests for a matter of speed alone. But one of those timers tells the host that a caller has left, and the caller's retry must not overtake it.
Rests had allowed that since they were added, and a rest of a whole millisecond has room for a close, a dial and a write. A tester (a model) found it at once. The kernel's own deferred work now never rests.

The runner could instead have refused to set so short a timer. That would have reached old kernels, but made every program's timers late.
