# A rollout is one record

## The problem

The way back was a label on each VM. When another file followed an interrupted one, the command judged the interrupted release, and moved each VM's label on as it reached that VM.
If the new release then failed, the VMs that it had reached went back to the interrupted release, and the others to the one before. The command said that each ran what it had.

The labels were also written with no comparison. A command checked that a label was still its own and then restarted the VM, so one that froze in between could do that at any later time.

## What was built

| Part | Holds | Where |
|---|---|---|
| The record | The file's digest, the VMs, a state of rolling, committed or aborting, and a revision | One key of etcd for all rollouts, so one swap decides between two that overlap |
| A VM's mark | Its base release, the old program's counts of errors, and the highest revision that it has seen | The VM's state |

A mark is set once, and never moves. Another file is refused until the rollout has finished or been aborted, so nothing has to judge a release that no file describes.
Going back from a good interrupted release could run old code on data that it has migrated. That choice is now the operator's: finish, or abort.

A takeover or an abort raises the revision and fences every VM of the record, also those not yet reached. The fence answers only when no restart is under way, so what the new command then sees is final.

## Options

| Question | Option | Why not |
|---|---|---|
| Where the bases are | In the record | A rebuild of etcd would lose them, which the labels survived. A VM that an operator restarts before its turn would have a stale base |
| | In labels, as a copy | A frozen command could write one late, and the next abort would go to an old release |
| The revision | etcd's own | It goes back in a restore, and an import brings another cluster's. VMs would then refuse every rollout. It is a counter that starts above the VMs' fences |
| The fence | Only the restart's parameter | A VM that the abort never restarts would not have seen the new revision |
| | In the VM's record in etcd | The primary hears of that later, so it is not in order with restarts |
| A restored record | Trust it | It may be of a rollout that was committed long ago. The key has the seal's era, and a rebuild voids it |
| Secrets | In the digest | etcd would hold a hash of each, to guess at. Instead no file may restart a marked VM that is off its base |
| Hosts of 0.4.0 | Roll out with no fence | It would keep the old fault for the length of an upgrade. The command refuses, and the older `keel` works meanwhile |

The rule for secrets also covers marks that have no record. The API shows a mark as the label of 0.4.0, so one reader serves both, and `keel vm list 'keel.rollout=*'` works as before.

A rollout that its first VM refuses ends itself, since nothing has changed. A VM whose base is gone for good does not keep an abort open: it would block the only file that can mend it.

The fence covers restarts and marks. A frozen command can still set a label, a size or a concurrency of its own file, create a VM that the file declares, or finish a prune that it had decided on.

## A release that nothing has tried

No command can fail every bad release. Let G be a good release, and B the same but for failing request R. Until R arrives, every observation of the two is equal, so any rule
gives both the same verdict. To fail both is to refuse every quiet service. Keel cannot send R itself: it does not know R, and a payment is no harmless probe.
So the command passes both, and says that no request and no health path has tried the release. Before it deletes anything it still demands some sign.

## Replaced tests

| Before | Now |
|---|---|
| A release that fails only payments does not pass without one (expected to fail) | `test_the_command_says_what_has_tried_a_release_that_fails_only_payments`: the words, and the failure once a payment comes |
| The old file takes back an interrupted rollout that hangs, or an overwrite. The case `old-file-cannot-take-back-a-hung-rollout` | `test_an_abort_takes_back_...`: the old file is refused, the abort returns the VM, and the old file then has nothing to change |
| A killed rollout is settled by another file; an untried one is probed by another file | The same tests, in which the other file is refused first |
| A worker that is left down: `vm stop` lets the next apply pass, and the next job is given to it unrun | The same test declares the worker. `test_a_job_for_a_vm_that_was_stopped_after_its_last_is_not_called_done` has the job |
