# Going back ended a healthy program, and only then was held

**Found by** a tester (a model).

**How it showed.** A release with `reconciles` served beside an owed list. `vm restart --back` ended it, and the release before was then held, so the VM answered nothing.

**Cause.** Before SIGTERM a restart asked only what the present program was owed, and not what the list already had.

**Fix.** A restart whose next program would be held for that list is refused while the old one still runs.

**Cost.** A failed rollout of a release with `reconciles` stays on that release until the list is acknowledged.

**Test.** `test_going_back_from_a_release_that_reconciles_waits` in tests/test_hold.py.
