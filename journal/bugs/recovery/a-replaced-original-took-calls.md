# A replaced original took calls

Found by a tester (a model).

**How it showed.** A caller and its callee were restored with `--suffix` and `--replace`. The caller's copy went on booking at the callee's original, and those bookings were lost when that was deleted.

**Cause.** A replacement fenced only the original's swaps. Outlets and clients find a VM by its name, and a ledger that makes no swaps never meets a fence.

**Fix.** Before a copy goes free, the review writes its name into the original's record, and the original's primary then refuses every new request and call. That also covers callers that were never restored, and clients. A call waits, the caller's reason names the copy, and once the original is deleted the call ends as not sent.
Calls were not led to the copy: it lacks the original's later calls, so an open one could run twice.

**Cost, and what is left.** A replaced original answers no new request, not even one that only reads. Its files can still be copied out. A primary of 0.5.0 ignores the note, and so does one that has not heard of it.

**Test.** `test_a_restored_caller_books_nothing_at_a_replaced_callee`.
