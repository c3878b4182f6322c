# An idle service was cut too often on a busy host

**Found by** the test of gunicorn's books, which failed once on its idle rate of under 50 KiB a second.

**Cause.** The first guess was the new copying on write, but 0.5.0 sent as much beside it: 49 to 79 KiB a second, on a heavily loaded machine.
The wakes of master and worker added up to 25 ms every second or two, and each time that ended an epoch, which was meant to last 5 s.

**Fix.** A guest with a quiet epoch may also run for an eighth of the time that it sleeps. Four such runs then sent 20 to 28 KiB a second.

**Cost.** A failover may repeat up to about half a second of such a guest's unseen work.

**Test.** `Pacing.ShortWakesDoNotAddUpToACut`.
