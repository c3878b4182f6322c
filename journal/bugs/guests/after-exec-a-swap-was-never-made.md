# After exec, a swap got 200 and was never made

**Found by** a tester (a model), in the case `after-exec-a-swap-gets-200-and-is-never-made`.

**Cause.** A number belonged to a process. `exec` keeps the process's id and empties its counter, so the new program's payment, with the same number and fields as an old one, passed for a retry.

**Fix.** A number belongs to one program of a process. After `exec` it gets 422, as in any other process.

To count afresh after `exec`, as after a restart, would be kinder to that program. But one that hands an open swap across `exec` and retries it would then pay twice,
and the kernel cannot tell the two apart. A process whose id has come round again already got 422.

**Cost.** A program that calls `exec` after swaps must pass over its old numbers, and cannot learn their outcomes by a retry. The manual says how to number them.

**Test.** `test_a_number_from_before_exec_does_not_pass_for_a_new_swap`.
