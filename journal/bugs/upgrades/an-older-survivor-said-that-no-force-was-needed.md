# An older survivor said that no force was needed

The tester `revoke`, a model, found it. Its script is lost.

**How it showed.** [A good disk came back after an old one](../storage/a-good-disk-that-came-back-was-overwritten.md), on a host of 0.3.0. `keel vm recover --accept-loss` said that the VM "needs no force", and it stayed paused.

**Cause.** The survivor's host does the force, and plans again first. One of 0.3.0 cannot see that a commit is lost.

**Fix.** The upgraded host refuses such a plan, and says to upgrade the survivor's host. The recovery then loses nothing. To choose a staler survivor on an upgraded host would have lost commits.

**Cost.** The VM waits for that restart.

**Test.** `test_a_good_disk_on_an_older_host_is_recovered_from_once_that_is_upgraded` in tests/upgrade/test_older_hosts.py.

**Found afterwards** by the tester `salvage`, a model, with `not_up_yet`. An operator who tried again before that host was back went on from a staler replica. The refusal now counts as a plan that was shown, and the same test covers it.
