# A delete ends a busy worker

**Found by** a tester (a model). Cases: its test.

**How it showed.** A worker made a debit, and computed for 8 s before the credit. `vm delete` exited with 0, and the credit was never made.

**Cause.** After 3 s the delete judges what is pending, and does not ask whether the guest is idle.

**Fix.** Still open, and not yet tried. A refusal would also meet every VM that only computes.

**Cost.** None yet.

**Test.** `test_a_delete_leaves_no_transfer_half_made`, which is expected to fail.
