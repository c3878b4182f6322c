# The retry of a paid key got `not-sent`

**Found by** a tester (a model).

**How it showed.** Calls in doubt had filled an outlet's share. The retry of a payment whose key had moved to the table then got 503 `not-sent`.

**Cause.** The room was checked before the table.

**Fix.** A call whose key may be in the table waits for that answer, and is refused for want of room only if its key is new.

**Cost.** None.

**Test.** `test_a_key_in_the_table_is_known_while_there_is_no_room_for_calls` in tests/test_call_keys.py.
