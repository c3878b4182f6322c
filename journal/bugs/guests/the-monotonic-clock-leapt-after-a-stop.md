# The monotonic clock leapt after a stop

**Found by** a developer (a model), as the rest of [gunicorn's case](a-long-stop-makes-a-supervisor-kill-its-worker.md).

**How it showed.** A supervisor gave its worker 8 s. After a stop or a pause of 10 s, it killed the worker between a debit and a credit.

**Cause.** The monotonic clock counted time in which the guest could not run, so every timeout was overdue at once.

**Fix.** It leaves out each standstill of a second or more, as Linux's does a suspension. That includes a sleep during which the lease had run out, of which the daemon now tells the runner.
`CLOCK_BOOTTIME` still counts them. Sleeps, futexes and timers on that clock, or until a time on the wall clock, keep their deadline on their own clock, and the kernel converts it again after each standstill.
The second only bounds the leap. Below level 8 nothing is left out, since an older host would set `CLOCK_BOOTTIME` back.

**What that fix broke.** An idle guest has no checkpoints, and a failover left out all the time since the last. A tester (a model) saw a sleep of 30 s take 50. Each cut now says by when the next would come, and only later time is left out.

**What remains, and why.** If a long pause begins with the primary's crash, a supervisor whose guest was in one sleep for its whole timeout still finds it overdue. Only checkpoints of idle guests would date the crash.
A supervisor that compares two readings of the wall clock still kills its worker, as on Linux. It makes the same call as a program that dates a payment or checks a credential, for which that clock must be true.

**Cost.** This changes what the manual promised. A relative sleep ends later by the length of a stop, and a program that measures real time must use `CLOCK_BOOTTIME` or the wall clock.
A program with an older kernel keeps the old behaviour until it restarts.

**Tests.** tests/test_standstills.py. Two expected failures show what remains: `test_nor_does_one_that_goes_by_the_wall_clock` and `test_nor_does_one_that_slept_as_its_primary_crashed`.
