# The second reading of 0.7.0's tests

A developer (a model) who wrote none of them read every change to an existing test between 0.6.0 and 18b38491, against [the table of replaced tests](tests-replaced-in-0.7.0.md)
and those in the decisions on [ending a program](../decisions/releases/safe-to-end.md), [jobs](../decisions/releases/jobs-by-default.md) and [going back](../decisions/releases/going-back-asks.md).
It ran no test. It left out its own changes, to the tests of the gateway, traces, clocks and rings, and the harness of the clearing example.

No load, seed or promised time had been loosened, and no deleted test lacked a successor. The independent check of transfers had become stricter. It read the guests of that check, the clerks,
the cashier, the sweeper and the ponderer, and found their declarations true, except where a test says that one is false on purpose. It took the other guests' on trust.

It sent these to their authors:

| Test | How it was weaker |
|---|---|
| Two mutations of calls | They no longer applied |
| The independent check of transfers | It ignores a restart's exit code, so refusing every plain restart would have passed |
| The simulator's random restarts | Each overrides the rule or reconciles, so none meets a refusal or a payer's clean end. No mutation breaks the new rule |
| `test_a_stopped_job_whose_rollout_is_taken_back_runs_once` | Its rollout was refused in the plan, so nothing was taken back |
| test_hasty_service.py | A forced restart lists every swap, so 8 of its 14 ways to wait no longer told a read outcome from an unread one |
| `test_a_worker_is_kept_between_its_swaps_even_once_stopped_and_moved` | Any undeclared payer is kept, whatever it is doing |
| `Written.AKnownNumberPassesAFullOutletAndANewOneBehindItDoesNot` | It no longer read the known number's outcome |
| `test_going_back_does_not_kill_the_job_that_the_rollout_started` | Its job no longer paid |

It then read the mends of its five finds in the end-to-end tests, and each of the twelve refused scripts beside the test that stands for it. None was weaker in what it demands.
The batch that was also copied in is tested on the store of releases, and not through a rollout.

One guess was wrong. `test_a_name_does_not_mean_a_deleted_vm_that_was_created_beside_a_fast_clock` does not make sure that the fast host sends a backup, so the reader
had it wait for that. It waited in vain for two minutes, because Keel passes over a host whose clock is ahead. The change was dropped. Six VMs give a wrong choice its chance.

## Later changes

A third developer (a model) read these, which came after that reading. None checks less than before.

| Change | Why it is as strict |
|---|---|
| A pause between the read and the payment, in `test_a_read_on_which_a_confirmed_payment_waits_outlasts_the_grace` | The checks are the same, and the race is now certain to be met |
| Calls that reuse a key expect 504 where they expected 422 | Nothing may be sent, and the first outcome must stay, as before |
| A keyed request's refusal expects `may_have_run: true`, and a trace `unknown` | The counts of runs are the same |
| Each simulated VM's first program is a worker, and one scenario withdraws that | It would otherwise be a job, whose restart is refused before the scenario begins |
| The simulated operator acknowledges a hold after a policy's restart too | Every order must still be answered |
