# A lossy primary with HTTP outlets kept its VM

**Found by** a developer (a model), with the simulator's seed 75002760.

**How it showed.** A host lost 45% of its packets. It let one VM go after 1.2 s, but kept the one that made calls, which was silent for 3.4 s.

**Cause.** An heir must reach the holder's outlets. A backup tried an HTTP outlet only when asked about it, so its first answer never named one.
Under loss, the questions arrive in bursts that are over a second apart, and by the next burst the result was too old. Banks [had had this mended](a-lossy-primary-let-go-too-late.md), as every host tries those all the time.

**Fix.** From level 8, each heartbeat names the holder's HTTP outlets. A backup tries them as soon as that holder is late, as it does the lease store and the other backup.
This changes only how soon a holder knows who could take over.

**Cost.** The names in each heartbeat. While a holder is late, its backups try each of those outlets three times a second.

**Test.** `UnluckyCaller.ABackupsFirstAnswerNamesItsHttpOutletsToo`.
