# A recovered VM was not told of its copy

**Found by** a tester (a model).

**How it showed.** A copy replaced a paused VM, which was later recovered by force. `--calls` freed that too, and both paid. Also, `keel vm recover`
never returned.

**Cause.** The review of a recovery read none of the marks that a copy leaves. The command waited for the bank to confirm a stream that was fenced for
good.

**Fix.** The review reads the marks in the lease store and at the banks. A stream that is refused at its first opening asks whether a copy fenced it,
and the command then says so and exits with 1.

**Cost.** A recovered VM also needs `--beside-original` while one of its banks is silent, or if the cluster has no bank and its lease store has been
rebuilt.

**Test.** `test_a_recovered_vm_is_told_of_the_copy_that_replaced_it` in tests/test_recovered_lines.py.
