# A retry that timed out at once passed for a parting swap

Found by a developer, a model, when `test_a_service_that_always_has_a_swap_open_is_restarted_with_true_books` failed as `persistent` on an overloaded machine.

**How it showed.** A service timed out after 20 ms and kept sending its forms again. With about two clusters on each core, 13 of 30 runs failed. The restart had made payments that the ledger lacked.

**Cause.** A caller that closes within 5 ms of its form counts as one that never meant to wait, and its held swap is made. A guest that is short of CPU can spend most of a try's time before it writes.
One such try erased what the earlier ones had shown.

**Fix.** A caller has timed out however soon it closes, if it has done so before with this form and has tried to read again. 16 of 16 such runs then passed.

**Cost.** Such a caller's held swap is dropped even if it then counts the swap as made. That was already so if it stayed for 5 ms.

**What is left.** A first try that times out within 5 ms of its form still counts as one that did not wait.

**Test.** `test_a_held_swap_is_not_made_for_a_retry_that_times_out_at_once`.
`test_a_held_swap_is_not_made_for_a_first_try_that_times_out_at_once` shows what is left, and is expected to fail.
