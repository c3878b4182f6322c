# Payments for a dead outlet held up those for a healthy one

Found by the tester `clients`, a model. Case: `a-dead-outlet-holds-up-payments-to-another`.

**How it showed.** Behind 50 payments for a dead bank, one for a healthy bank took 41 s.

**Cause.** While any swap was open, a second with no reply let in just one more request.

**Fix.** The window doubles instead while one of the program's outlets has no open swap, and the silent requests stop counting towards its bound.

**What is left.** The holder cannot know a request's outlet before the program has it. So the healthy bank's payments pause for a second each time that the window
fills, and stop once the dead bank's have filled the memory.

[A later change](../guests/sleeping-handlers-ended-a-service.md) replaced the doubling, and ended the pauses. The rest has no fix in admission. The healthy bank's request looks just like those
ahead of it, and a request that the program has accepted cannot be taken back. So any room that is kept for it can go to one more for the dead bank.
A path of its own lets it pass. `test_a_payment_passes_more_for_a_dead_outlet_than_the_memory_holds` shows this, and is expected to fail.

Two more ways were weighed, and not built. To keep some memory for the latest requests only puts the end off, since any of them may be for the dead bank.
To refuse new swaps at a dead outlet would free their requests. But it would fail payments that now succeed once the bank is back, as `test_requests_for_a_dead_outlet_do_not_use_up_the_memory` requires,
and could leave a transfer with its debit alone.

**Test.** `HeadroomTest.RequestsAtOneOutletDoNotHoldUpThoseForAnother`.
