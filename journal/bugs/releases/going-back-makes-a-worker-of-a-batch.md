# Going back makes a worker of a batch

**Found by** a tester (a model).

**How it showed.** After `vm restart --back` to an undeclared batch, and another rollout, its file was applied again and paid twice.

**Cause.** `has_paid_unasked` takes the current release to have the highest number.

**Fix.** None at first. Noting each release that pays with no request open passed in a trial, which has had no second reader and no run of the whole suite.

**Later.** [Clients no longer count](../../decisions/releases/jobs-by-default.md), which ends this.

**Test.** `test_another_programs_client_makes_no_worker_of_a_batch`.
