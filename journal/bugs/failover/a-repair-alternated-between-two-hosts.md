# A repair alternated between two hosts

Found by a tester (a model). Case: `repair-alternates-between-two-unreachable-hosts`.

**How it showed.** A VM stayed on two replicas beside a free host that its primary could reach.

**Cause.** The controller avoided only the last destination that had failed.

**Fix.** It avoids all that have, until the VM is at rest or each has had its turn.

**Test.** `test_a_repair_finds_the_one_free_host_that_the_primary_reaches`.
