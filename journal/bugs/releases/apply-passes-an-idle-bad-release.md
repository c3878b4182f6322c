# An apply passed a bad release that no request had reached

Partly open. Listed from reading by the tester `journal`, and shown by the tester `services`, both models, with the case `k33-apply-passes-an-idle-bad-release`: exit 0, and then 500 from all three VMs.

## Cause
Until a request comes, that release and a good one look the same: both listen, and neither has a health path.

## Fix
After a watch with no request, `apply` has the holder rehearse the release again and send that copy `GET /`. A copy has no effects, so nothing need be
known to be harmless. If it gets 500 or Keel's 502, or ends, and a copy of the old release does not, the rollout goes back at its first VM.
If no request, health path or probe has shown that a release serves, the command prunes nothing.

## Cost
One more rehearsal for each quiet group. A good release that newly answers `GET /` with 500 needs a health path.

## What is left
A fault that only a real payment meets still passes, and no check can close that.

Take a good release G, and a release B that differs only in failing one request R, of a path and body that only its clients know. Until R arrives, the two give the same output for every input that Keel can send,
on the VM or on a copy. The file does not describe requests, and a VM that has had none has no record of any. So any check that ends, and does not analyse the program, gives both the same verdict unless it guesses R
among up to 64 KiB of bytes. To fail B is therefore to fail every good release of a quiet service, or to wait without end for a client. Whether a program fails some input cannot be decided by analysis either.

The command can only say what it does not know, and keep that from costing data. It names each service that no request has tried, the cluster keeps the release before, and nothing is pruned without a sign of life.

| Idea | Why not |
|---|---|
| Replay a client's request on the copy | It would find more, but the VM may never have had one, nor one like R. No request's body is kept, so it is not built |
| Exit with 5 without a client's request | No good release could be applied to a quiet service either, which the manual allows |

## Test
In tests/test_rollouts.py: `test_a_bad_release_that_no_request_has_reached_does_not_pass` and the four after it, of which
`test_a_release_that_fails_only_payments_does_not_pass_without_one` is expected to fail.
