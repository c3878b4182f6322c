# Alternating jobs never ran again

**Found by** the tester "rollbacks", a model, with `alternating-jobs-are-never-run-again`.

**How it showed.** A file declared job A, then B, A and B, with no failure. Each `keel apply` exited with 0 and said that the VM ran its new program. The bank had only the first two payments. 0.3.0 made all four.

**Cause.** The fix in [apply-after-a-rollback.md](apply-after-a-rollback.md) skipped any job that equalled a finished release before. It could not tell a retry from a new order.

**Fix.** A rollout goes back with `once`, which marks the finished job that it leaves as `withdrawn`. Only that one is skipped. The plan asks `GET /v1/vms/{vm}/withdrawn`, and it and the result say that the job is not run.

**Cost.** One field of a release, and one route. A job that an operator took back with `keel vm restart --back` runs again, as in 0.3.0.

**Wrong guess.** That release numbers would do, since the release before has the higher one only after going back. They cannot tell a rollout from an operator.

**Tests.** `test_a_job_runs_again_unless_a_failed_rollout_took_it_back` and `test_a_retried_rollout_does_not_run_its_finished_job_again`, in tests/test_apply.py.
