# Payments for a dead outlet held up those for a healthy one

Found by the tester `clients`, a model. Case: `a-dead-outlet-holds-up-payments-to-another`.

**How it showed.** Behind 50 payments for a dead bank, one for a healthy bank took 41 s.

**Cause.** While any swap was open, a second with no reply let in just one more request.

**Fix.** Requests that wait for a dead outlet [give up their places](../guests/sleeping-handlers-ended-a-service.md) while memory lasts. The memory that this spares then goes only to
a request that lacks some word which all the stuck ones have, in its path, its headers or the start of its body (`holder/overtaking.h`). If that gets stuck too, the word no longer counts.

To refuse new swaps at a dead outlet would free their requests. But it would fail payments that now succeed once the bank is back, and could leave a transfer with its debit alone.

**Cost.** While an outlet is dead, requests of one certificate can start out of order, and the holder hashes the first 2 KiB of each.

**What is left.** If the program looks each payment's bank up in its own tables, no word marks the requests for the dead one. Then nothing outside the program can tell them
apart, and one that it has accepted cannot be taken back, so any room can go to the dead bank. Requests for it also still count towards the inbox's limit of 2,048.

**Tests.** `test_a_dead_outlet_does_not_take_all_the_places` and `test_a_payment_passes_more_for_a_dead_outlet_than_the_memory_holds`.
The second test of `tests/test_open_waits.py` shows what is left, and is expected to fail.
