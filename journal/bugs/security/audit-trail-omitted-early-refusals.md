# The audit trail omitted early refusals, and cut values

Found by the tester `access`, a model: `audit-omits-what-was-asked` and `known-d1-send-and-swaps-leave-no-record`.

**How it showed.** Changes that were refused for a path, a parameter or a size had no line, and a parameter was cut at 256 bytes with no mark. An operator's `vm
send` has no line, and a trace forgets its swaps at a crash.

**Cause.** The trail saw only requests that had matched a route.

**Fix.** Such a change is recorded as `refused`, with its method, path and the names of its parameters. Values are kept up to 64 KiB, and a cut is marked. A 413
leaves before its line is synced.

`vm send` marks its request with a header, and an operator's request that has it is recorded, without its path or body. A line for every request with an operator's
certificate would add two syncs to each of a program's thousands a second, and 400 bytes for good. The command pays those syncs.

The trace has [its own entry](../operations/a-trace-forgot-its-swaps.md).

**Test.** `test_it_has_changes_that_are_refused_early_and_long_values` and `test_it_has_an_operators_request_to_a_guest_and_nothing_of_its_data` in tests/test_audit.py.
