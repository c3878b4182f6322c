# A stand-in that was still filling was proposed beside a slow backup

**Found by** the simulator, when unrelated changes had shifted its times.

**How it showed.** One backup's disk slowed to 0.5 MiB/s, and the other backup died 0.3 s later. The stand-in was whole 0.85 s after that, but got its seat only after 5.8 s.

**Cause.** The holder proposed it while it was filling, and so as a member that is out. That change needs the slow backup to hold every commit, and it lacked 15 that the dead one had stored.
So the proposal was withdrawn after 0.3 s, and the next came a second later. All three writes queued behind the slow disk's pages. The scenario had passed only because its copy had ended first.

**Fix.** A stand-in that is filling is proposed only if the other backup holds every commit. Otherwise the holder waits until it is whole.
The first guess was that the new members failed to uphold the lease. Printing their votes and leases showed that both sufficed, which left only the mark.

**A second cause.** With a gap of 1 s, the stand-in had been called for the slow backup. It was whole, but nothing committed, so it could apply nothing and counted as slow too.
The tie lasted 2.2 s, until the slow disk happened to count as stalled. Of two that are slow, one that holds every commit is now the fitter.

**Test.** `BesideASlowBackup.ADeadOneIsStoodInForAndThenBothAreReplaced`, unchanged, with gaps of 300 and 1,000 ms.
