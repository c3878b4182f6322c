# A copy from before the upgrade was made again

**Found by** a tester (a model), with `a-copy-from-before-the-upgrade-is-made-again`.

**How it showed.** A folder was copied in on 0.5.0. After the upgrade, the same `--request` and contents with new times were copied, and paid, again.

**Cause.** 0.5.0 stored only one hash of the request and the whole archive, with its times. The name cannot be had from that.

**Fix.** Such a repeat looks like any new copy, so Keel refuses where it cannot know. The disk counts its copies that have no name. While there are any, it takes only exact repeats and names that Keel has drawn itself.
One copy with `--old-copies-settled` ends that for good. To search for the old times was dropped unbuilt: each file and folder has its own.

**Cost.** After the upgrade, a script that names its copies is refused until that has been said, once for each VM that 0.5.0 copied into. Such a VM already needs a restart before it takes a copy.

**Test.** `test_a_request_from_before_the_upgrade_is_not_made_again` in tests/upgrade/test_old_copies.py.
