# A thread that a restart held back passed for idle

**Found by** a tester (a model). Cases: `restart-ends-a-service-between-two-legs`, `a-plain-restart-loses-paid-calls`.

**How it showed.** A plain restart ended a service between the debit and the credit of a transfer, and the next program made the debit again. Another
held back a keyed retry, and ended the program with a paid call that was neither booked nor owed.

**Cause.** A restart held new swaps back until all threads had blocked. That made the very idleness for which it waited, and the kernel then counted
all that had been read as booked.

**Fix.** A restart no longer holds anything back before SIGTERM: it waits for a moment of idleness that the program reaches by itself. That also mends
guests with the kernel of 0.5.0. The hold remains after the grace, where the kernel now counts no moment as idle while a writer is kept waiting, and
for kernels before 0.5.0, all of whose swaps are listed. Keeping the hold with only that rule was considered, but a held thread could then only
prevent the idle moment.

**Cost.** A service that pays in the background without a pause is refused, even if each of its payments is one swap, since nothing shows that. It
needs `--finish-within` or `--reconciles`, and with the latter its requests wait 5 s. Tests of such services now give `--finish-within`, and check the
same books.

**Test.** tests/test_quiet_moments.py, and `Owed.AWriterThatIsHeldBackIsNotIdleAndHasConsumedNothing`.
