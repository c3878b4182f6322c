# A restart ended a cordon

Found by the tester `runbook`, a model, by reading.

The function `restart_host` of the runbook ended with `uncordon`, whatever the mode had been. It now puts the mode back. At first it kept that in a file, which [could go stale](a-restart-ended-a-removal.md). A cordoned host is active for a moment, since `cordon` does not end a drain.

Test: `test_a_restart_leaves_a_cordon_in_place_even_at_the_second_try`.
