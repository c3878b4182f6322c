# An apply after a rollback paid twice, or replaced the guest's data

Found by the tester `releases`, a model. Cases: `next-apply-after-a-rollback-wipes-the-ledger`, `retried-apply-runs-the-new-job-again`,
`retried-apply-brings-back-a-paid-batch`.

## How it showed
With no fault, after a rollout had gone back: the next release replaced confirmed data with an unchanged shipped file, a job that had finished ran
again, and a paid batch came back.

## Cause
- An overwrite rewrote the old release's listing for good, so the next root was compared with the guest's data and not with what was shipped.
- Removals were inferred from the listings still on the disk, and only where the path was empty. So a placeholder hid one, and two roots forgot it.
- The kernel could not tell `apply`'s standing `overwrite` from a single `--overwrite`, and the sender took another mode for another file.
- A restart compared the new program only with the current release, although the job that had run was by then the one before.

## Fix
- What a release shipped is kept beside its changed listing, and put back before the next comparison.
- A switch records each file that the guest has removed, for good, in 8 bytes. A file also keeps the hash that it began with.
- The standing `overwrite` is marked in the parcel, and acts only on content that is new to the guest.
- `apply` restarts with `once`: a job that is the same as a kept, finished release is installed and not run. That also covers a job that finishes just
  before it would be restarted for new sizes, which is now grown as well.
- A job that exits with 0 in its grace has finished if its kernel never gave it the SIGTERM. After a handler, nothing tells it from a server that has closed, so it runs again.

## Cost
The same bytes at the same path never return through `apply`, only with `vm restart --overwrite`. Applying a job's previous file does not run it again.
Below level 6 a job is run as before.

## Wrong guesses
Letting a finished job keep its release on going back would have run the old job when the old file was applied.
Making the old inference permanent lost a file that had only been overwritten. The model test found that.

## Test
`AnyHistoryOfAPathFollowsTheManual` in src/files/release_test.cc checks random histories against a model of the manual, and three tests after it cover
crashes, `--overwrite` and modes. `test_a_retried_rollout_does_not_run_its_finished_job_again` is in tests/test_apply.py, and
`test_a_job_that_ignores_sigterm_and_finishes_in_its_grace_does_not_run_again` in tests/test_restart_ends.py.
