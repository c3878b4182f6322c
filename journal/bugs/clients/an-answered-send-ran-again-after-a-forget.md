# An answered send ran again after a forget

The tester `record`, a model, found it with `python-send-runs-again-after-forget`.

**How it showed.** One host froze for 0.3 s, and the Python client got its reply from another. `keel vm forget` followed within a second, the host woke, and the payment was made again.

**Cause.** The attempt that had lost the race stayed open for a second, to save its connection. So the host that woke found its caller still there.

**Fix.** It is reset at once, as a change's is.

**Cost.** A connection for each lost race.

**Test.** `test_an_answered_request_leaves_no_attempt_open_at_a_silent_host` in tests/test_python_client.py.
