# A going back that had nothing to do was not remembered

Found by the tester `tenants`, a model. Case: `late-no-op-going-back-undoes-a-release`.

**How it showed.** `restart?back=1` answered 200 on a VM that ran release 1. After a later release, the same call with the same `request` ended that one.

**Cause.** The shortcut for a VM that already runs the release recorded no id.

**Fix.** It records one, as every other restart does.

**Test.** `test_going_back_to_the_present_release_is_remembered` in `tests/test_restart_ends.py`.
