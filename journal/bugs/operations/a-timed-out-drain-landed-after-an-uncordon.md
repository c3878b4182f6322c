# A drain that had timed out landed after an uncordon

Found by the tester `clients`, a model. Case: `timed-out-write-lands-late`.

**How it showed.** A write to etcd was held up, and its drain got 504. `host uncordon` succeeded, and the host was then drained. A move likewise landed after a confirmed move to the present primary.

**Cause.** The second command changed nothing, and so wrote nothing. [The fix for starts and stops](a-timed-out-start-could-land-after-a-stop.md) had missed these two.

**Fix.** An operator's move, cordon, uncordon or drain always writes, so the earlier write fails its comparison.

**Cost.** One write to etcd for each such call that changes nothing, which includes each poll of a drain by the `keel` of 0.3.0.

**Test.** `SicknessUnderControl.ADrainAndAMoveThatTimedOutDoNotLandAfterContraryCommands`.

**Found afterwards** by the tester `drains`, a model, with `move-exits-0-on-another-host`. The new write lost to another move, left the same goal, and so passed for done. It is now tried again if the holder has changed.
Its test is `SicknessUnderControl.AMoveToThePrimaryIsNotDoneOnceAnotherHostHasTheVm`.
