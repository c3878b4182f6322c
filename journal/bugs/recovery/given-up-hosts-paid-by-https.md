# Given-up hosts went on paying by HTTPS

**Found by** a tester (a model). Cases: `given-up-hosts-go-on-paying-by-https`.

**How it showed.** Two hosts were cut off, and the VM was recovered by force. The review said `original_may_run: false`, `--calls` freed it, and both
histories paid one batch.

**Cause.** The review of a recovered VM never asked what had become of the history that was given up. No fence stops a call, and a primary needs no
lease store while it has one backup.

**Fix.** The review asks every host that is neither a member nor declared lost. While two of them are silent or still have a given-up replica, they
could be running the VM, and it stays held without `--beside-original`. The goal in the record was no use for telling which hosts to ask, since the
controller can change that while the VM is paused.

**Cost.** Dead hosts must be declared lost before `--calls` frees the VM. Any two silent hosts count, even if they never had it.

**Test.** `test_a_recovered_vm_waits_for_hosts_that_may_still_run_it` in tests/test_copy_reviews.py.
