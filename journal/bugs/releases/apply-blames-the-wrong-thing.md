# An apply blamed a release for a slow bank, and a VM for an old crash

Found by the tester `leads`, a model.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `apply-blames-a-good-release-for-a-slow-bank` | A health check waited behind a payment. The rollout went back, and abandoned a payment that was made | Only the rule about open requests looked at the outlet | Every wait ends in one function, which gives no verdict within 5 s of a wait for an outlet |
| `apply-blames-an-unchanged-vm-for-an-old-crash` | Exit 3 for a VM that served | Every marked VM counted as new | Only one whose release differs from its mark's does |
| `stopped-first-vm-lets-a-bad-release-reach-a-batch` | 27 final errors from 5 VMs | A stopped VM passed as its group's trial | Stopped VMs go last |

A busy program always has some swap open, so an answer such as 503 is excused only while no swap is being answered.

**Cost.** With a silent bank the command takes up to 30 s to exit with 5. Errors that a program gives its clients still count, whatever their reason.

**Tests.** `test_a_health_path_that_waits_behind_a_silent_bank_condemns_no_release` and `test_a_stopped_vm_is_no_trial_of_a_release` in `tests/test_rollouts.py`, and
`test_a_vm_that_a_rollout_only_marked_is_not_blamed_for_an_old_crash` in `tests/test_apply.py`.
