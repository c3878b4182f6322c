# Going back kept a file that was only opened

**Found by** a tester (a model), with `going-back-keeps-the-later-releases-file`.

**How it showed.** A release opened its wrong fees for reading and writing, and failed. The old program then ran with those fees.

**Cause.** Opening a file for writing makes it the guest's, and the guest's files stay.

**Fix.** A file that still has its release's content, and no journal, gives way to a returning one.

A file that the guest has really changed still stays. At first only the console said so. Now `keel vm restart --back` and `keel apply` ask the disk which of the old release's files are kept out, name them and fail.
A tester (a model) found that `--back` then exited with 3, which says that nothing was done, and invites a repeat that undoes it. It now exits with 1.

**Why it stays.** No rule can return the fees and spare the books. Let both releases ship a file, and the guest write the later one. It may be settings. It may as well be a ledger, whose confirmed rows would vanish behind the old seed,
or a batch that the guest has paid and emptied, whose older version would be paid again. The disk is the same in each case, and a failed rollout goes back unasked. That the file came by `keel vm cp` does not help, since unpaid batches come that way.

**Cost.** Going back asks the disk one more question. If that gets no answer, the command only says so on standard error.

**Tests.** `Release.AFileThatWasOnlyOpenedForWritingGoesBack`, `Release.AComparisonNamesWhatTheGuestsDataKeptFromGoingBack` and tests/test_going_back.py.

**Later.** [The operator now chooses](../../decisions/releases/going-back-asks.md), before anything has ended.
