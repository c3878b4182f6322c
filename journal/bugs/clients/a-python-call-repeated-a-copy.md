# Python's `call` repeated a copy

Found by a tester (a model). Case: `python-call-repeats-a-copy-and-pays-twice`.

**How it showed.** One `call` copied a batch into a spool, and the answer was lost. The client repeated the copy at another host, and the service paid the batch
again.

**Cause.** `call` knew that a restart needs a `request` parameter to be safe to repeat, but not that a copy does. Each host drew another.

**Fix.** `call` draws the parameter once, for all its attempts.

**Tests.** `test_every_attempt_at_a_copy_has_one_request_name`.
