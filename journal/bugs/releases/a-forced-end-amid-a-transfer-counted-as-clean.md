# A forced end amid a transfer counted as clean

**Found by** a tester (a model), with `a-forced-end-amid-a-transfer-counts-as-clean`.

**How it showed.** After `--finish-within`, SIGTERM cancelled a handler between its debit and its credit. It answered 500, and nothing was owed or held.

**Cause.** The end was judged at the exit, when no request was open any more.

**Fix.** A SIGTERM that is sent amid a transfer marks the program as stray, in the same checkpoint. That also holds before a reconciler, which was not told either. Older holders know that mark, so it needs no level.

**Cost.** A handler that does finish in its grace is listed too. To spare those that answer 2xx would be a guess at what the program meant.

**Tests.** `test_an_answer_after_sigterm_does_not_finish_a_transfer` in tests/test_kills.py.
