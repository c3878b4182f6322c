# A good disk that came back was overwritten

The tester `volumes`, a model, found it with `lost-commit-advice`.

**How it showed.** Two disks went back, and the VM's reason asked for a disk that had the lost commit. The operator put one back. `keel vm recover` called its replica lost,
offered an older checkpoint, and overwrote the good one: 5 confirmed requests went. The waiting VM was also `starting`, so it could not be exported, and paged only after 5 minutes.

**Cause.** The host had run on the old disk meanwhile, which made the good one look like an old copy and gave it a new id. The plan after a lost commit
always chose the holder's replica, unlike every other plan.

**Fix.** One choice serves both plans: the freshest whole replica, whatever its id. A holder that waits for a lost commit does not keep that host from being forced, and its VM is `paused`.

**What is left.** Such a disk has no vote, so the VM needs `--accept-loss` although nothing is lost.

**Test.** `test_a_good_disk_that_comes_back_after_an_old_one_is_recovered_from` in tests/test_old_disks.py.
