# A stop during a failover forgot a caller that was away

Found by the tester `guest`, a model. Its script was lost.

**How it showed.** A VM that was stopped between two tries of a payment was sometimes restarted with no refusal. The bank had paid, and the service never heard. It repeats if the primary dies just before the stop.

**Cause.** [Only the epoch that a planned stop cuts](../releases/a-stopped-service-lost-a-payment.md) recorded that a caller was away. After a failure there is none.

**Fix.** Every cut says whether a caller is away at that instant, and each change is committed with its epoch. The runner's live word would not do, since the guest has run on by the time that it is read.
A primary also goes by the record until its new runner has resumed.

**Cost.** Four bytes in each cut between runner and daemon, and one small event in a checkpoint when the answer changes.

**Test.** `test_a_caller_that_is_away_is_known_if_its_vm_is_stopped_during_a_failover`.
