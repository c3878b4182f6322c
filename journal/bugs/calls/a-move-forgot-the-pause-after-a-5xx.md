# A move forgot that calls go one at a time

**Found by** a tester (a model).

**How it showed.** A proxy answered 502 at an outlet without keys, and 55 calls waited safely. After `keel vm move` all were sent at once, and ended in doubt.

**Cause.** The pause was only in the holder's memory.

**Fix.** Each call that waits for its turn has the pause in its record, and a new holder begins with it. Deriving it from the calls in doubt would fail once an operator had resolved them.

**Cost.** A waiting call's record is written again each time the pause doubles.

**Test.** `test_calls_still_go_one_at_a_time_on_the_next_host` in tests/test_call_keys.py.
