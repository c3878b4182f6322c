# A copy from before the upgrade was made again

**Found by** a tester (a model), with `a-copy-from-before-the-upgrade-is-made-again`.

**How it showed.** A folder was copied in on 0.5.0. After the upgrade, the same `--request` and contents with new times were copied, and paid, again.

**Cause.** 0.5.0 stored only one hash of the request and the whole archive, with its times. The name cannot be had from that.

**Still open.** Such a repeat looks like any new copy, so to refuse it would refuse them all. The manual gives the limit.

**Test.** `test_a_request_from_before_the_upgrade_names_its_copy` in tests/upgrade/test_old_copies.py, which is expected to fail.
