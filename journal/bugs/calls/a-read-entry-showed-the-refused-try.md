# A paid call was listed only by its refused try

**Found by** a tester (a model).

**How it showed.** A call got 429, and 201 at its prompt retry. After a crash its only `read` entry said `answered`.

**Cause.** Both tries had one id, and of several read entries for one call the list kept the first.

**Fix.** The retry has [an id of its own](a-refusals-id-acknowledged-its-paid-retry.md). Of the answers about one call, the list keeps the last that was read.

**Cost.** None.

**Test.** `test_a_call_that_was_paid_at_its_retry_is_among_those_read` in tests/test_call_keys.py.
