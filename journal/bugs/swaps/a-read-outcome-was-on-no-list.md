# An outcome that was read and never recorded was on no list

**Found by** a tester (a model). Cases: `a-dropped-response-to-a-call-is-never-owed`, `a-dropped-swap-outlasts-the-guard`.

**How it showed.** Go's HTTP client read a response as its timeout fell, and reported the timeout. The program was killed before its retry, with the
payment neither booked nor owed.

**Cause.** The kernel forgot an outcome once it was read and all threads had blocked. Its only guard was a wait of 2 s, which never began for calls.

**Fix.** The kernel keeps the latest 1,024 consumed outcomes. At any end of the program they join the list as `read`, and earlier ones are counted.
That includes a plain restart, since the pause before a retry is just the kind of idle moment that it waits for. The wait of
[up to 2 s](../releases/a-service-that-retries-was-never-quiet.md) now begins for calls too, but only saves an operator work.

**What remains, and why.** Take two programs that make the same system calls: each reads a response, closes the connection and sleeps. One has noted
the outcome in its memory and needs nothing more. The other has dropped it, and will ask again after any time at all. Up to their end no kernel can
tell them apart. A rule that holds the successor of the second so holds that of the first, and with it every restart of every service that has ever
paid. So a `read` entry informs and does not hold, and a successor that does not reconcile can repeat such a payment. Nor can a bounded list name them
all, so the rest are counted.

Where a program provably has recorded nothing, and there is reason to expect that it will, the outcome [now stays owed](a-sleeping-program-was-ended-before-it-booked.md).

**Cost.** Up to about 0.7 MiB of a guest's memory and of its state. The list is no longer empty after a restart.

**Test.** tests/test_quiet_moments.py. tests/guests/payer.go again books as real programs do, and tests/test_waiting_work.py allows no paid request
that is on no list.
