# A retry that only polled passed for a parting swap

Found by the tester `payers`, a model. Case: `swaps.py py,node retry-40-3-4`.

**How it showed.** Services in Python and Node retried with a timeout of 3 ms. In 4 of 4 runs, a restart made payments that the ledger lacked.

**Cause.** By reading: [an earlier fix](a-late-retry-passed-for-a-parting-swap.md) knows such a retry by its attempt to read. These runtimes poll, and read only once there is input.

**Open.** No fix has been tried. The socket would have to remember a poll or a level-triggered watch after its caller has closed.

**Test.** `test_a_held_swap_is_not_made_for_a_retry_that_times_out_at_once`, as `polled`, is expected to fail.
