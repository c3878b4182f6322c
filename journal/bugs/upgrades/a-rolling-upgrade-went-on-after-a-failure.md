# A rolling upgrade went on after a failure

Found by the tester `clients`, a model. Cases: `failed-upgrade-stops-host-after-host` and `ctrl-c-goes-on-with-the-upgrade`.

**How it showed.** The runbook's loop was run by hand with a package that did not install, and left four of six hosts stopped. Ctrl-C during a drain only skipped that host.

**Cause.** Without `set -e`, a loop goes on after a failure. `keel` catches Ctrl-C and exits with 130, which the shell takes for one.

**Fix.** The runbook's `restart_hosts` returns at the first failure. So does a round of replacing the authority, which then no longer counts as done.

**Test.** `test_restarts_by_hand_end_at_a_command_that_fails_or_catches_ctrl_c`.

**Found afterwards** by the tester `drains`, a model, with `failed-round-goes-on-to-the-next`. In a pasted block, the later rounds ran after the first had stopped half way, and cut the hosts off. Each round now needs the mark of the one before.
Its test is `test_a_failed_round_of_a_pasted_replacement_is_its_last`.
The tester `last`, a model, found the like in the preparation, with `failed-init-empties-every-ca`. Its test is `test_a_pasted_replacement_whose_preparation_fails_changes_no_trust`.
