# A copy from before the first call was not held

**Found by** a tester (a model). Cases: `restore-from-before-a-new-outlet-pays-twice`.

**How it showed.** A release moved a service from swaps to an HTTPS bank. A restore to before that release ran at once, and its clients were paid
twice. A forced recovery that lost the release did the same.

**Cause.** The old state was asked whether the VM makes or takes calls, but it cannot know what came after it.

**Fix.** Every copy and every recovered VM is held for calls if its host has any outlet for calls. `--replace` asks the holder of the original which
outlets that has now, and assumes all of them if it gets no answer. A note in the lease store that a VM has made calls would hold fewer, but a new
cluster and a rebuilt store would both lack it.

The first version held every copy, which also stopped the plain replacement of a VM that only makes swaps. Now the holder of a running original can
confirm that it has had no call, and no restart since the export. Release numbers could not show that, because going back uses one again.

**Cost.** In a cluster with outlets for calls, a VM that only makes swaps needs `--calls` too, after an import, a restore, a forced recovery or a
refill of two emptied replicas. A restore into a new cluster that has an HTTP outlet needs `--withdrawn` with `--replace`.

**Test.** `test_a_copy_from_before_the_first_outlet_for_calls_is_held` and `test_a_recovery_that_loses_the_first_call_holds_the_vm` in
tests/test_copy_reviews.py.
