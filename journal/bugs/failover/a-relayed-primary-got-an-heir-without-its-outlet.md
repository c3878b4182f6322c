# A relayed primary got an heir without its outlet

A lead of the tester `links`, a model, from reading. It was in no release, and was shown only in a unit test.

**How it showed.** A controller that was cut from a draining primary could choose a backup that cannot reach the bank, and would hand the VM back.

**Cause.** `would_return` asked whether the primary reaches the outlet, and a relayed report does not say.

**Fix.** Such a primary is taken to reach what any host does.

**Cost.** If it and both backups lack the outlet, that controller does not hand the VM over. `host drain` through another host still does.

**Test.** `APrimaryHeardThroughABackupGetsNoHeirThatLacksItsOutlet`.
