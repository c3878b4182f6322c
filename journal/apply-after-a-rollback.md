# An apply after a rollback pays twice, or replaces the guest's data

Found by the tester `releases`, a model. Cases: `next-apply-after-a-rollback-wipes-the-ledger`, `retried-apply-runs-the-new-job-again`,
`retried-apply-brings-back-a-paid-batch`.

## How it showed
With no fault, after a rollout had gone back: the next release replaced confirmed data with an unchanged shipped file, a job that had finished ran
again, and a paid batch came back.

## Cause
By reading: `claim_what_gives_way` rewrites the old release's listing for good. `choose_release` compares only with the current release, not with a
finished one before it. `needs_slot` honours a spent file only where no other lies at its path.

## Fix
None yet. To try: keep the shipped item in the loan, and put it back when the loan ends; let a finished new job keep its release; leave a spent path
empty.

## Test
None yet.
