# A former primary vouched for a delete

Found by the tester `salvage`, a model. Cases: `test_stale_primary` and `near_cut`.

**How it showed.** A primary was cut off. Its VM failed over, and exited with a swap that the bank lacked. `vm delete` asked the cut-off host, which said `paused` with nothing owed, and another host deleted the VM.

**Cause.** The guard trusted any report that had streams.

**Fix.** No report of a paused VM counts.

**Also.** A command's second opinion could come from the same host, if that was much the nearest. For `unknown` it goes to another again. For `paused` it still may not, since the others are often down:
`vm show` then says `paused` of a VM that runs, and `apply` exits with 4. That was [fixed later](silence-was-taken-for-a-pause.md).

**Test.** `test_a_vm_is_not_deleted_on_the_word_of_a_former_primary`.

**Found afterwards** by the tester `last`, a model, with `delete-on-a-former-primarys-word`. Such a host goes on saying `stopped` or `exited`. For those the guard now first asks for the VM's requests, which need a lease, and then reads the VM again.
That costs two calls. Its test is `test_a_former_primary_that_says_stopped_lets_no_owed_swap_be_deleted`.
