# A refusal's id acknowledged its paid retry

**Found by** a tester (a model).

**How it showed.** An operator was shown a call as `answered`. Its retry was then paid, unread, and the program crashed. Acknowledging the id that had been shown dropped the payment.

**Cause.** A retry after a refusal is sent anew, but took over the refused call's id.

**Fix.** An id stands for one sending. The retry gets its own, also if an earlier program was owed the refusal.

**Cost.** The list can have two entries for one key.

**Test.** `test_the_id_of_a_refusal_does_not_acknowledge_its_paid_retry` in tests/test_call_keys.py.
