# A restart ended a removal

Found by a tester, a model.

**How it showed.** The runbook's `restart_host` left a host that was being removed active. After a failed try, it also undid a cordon that had been set since.

**Cause.** It knew three of the four modes. And it kept the mode in [a file](a-restart-ended-a-cordon.md), which nothing kept up to date.

**Fix.** It keeps no file. It puts any of the modes back as it ends, also after a failed step or a signal.

**Cost.** A failed try no longer leaves the host drained. If the shell is killed outright, the host stays drained, and a later try leaves it so.

**Test.** `test_a_restart_keeps_a_removal_and_a_cordon_that_came_after_a_failed_try` in tests/test_runbook.py.
