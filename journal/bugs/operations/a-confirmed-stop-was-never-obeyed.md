# A confirmed stop was never obeyed

Found by the tester `record`, a model. Case: `stop-is-not-heard`. 0.3.0 has it too.

**How it showed.** The controller's host was cut from a primary, and confirmed a stop. A minute later the VM had made 272 more payments. A start was lost in the same way.

**Cause.** A primary hears of a new goal from the host that wrote it and from the controller, which were one host. Both backups had the record, and passed it on only for a higher generation.

**Fix.** A backup passes every announced record on to the holder, as it does for [repairs](../failover/repair-that-never-came.md). The controller repeats its announcement until the VM has obeyed.

**Cost.** Up to two more messages for each announcement. At least one backup must be of this release.

**Test.** `Sickness.APrimaryHearsOfAStopFromAHostThatIsCutFromIt`.
