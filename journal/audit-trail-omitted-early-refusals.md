# The audit trail omitted early refusals, and cut values

Found by the tester `access`, a model: `audit-omits-what-was-asked` and `known-d1-send-and-swaps-leave-no-record`.

**How it showed.** Changes that were refused for a path, a parameter or a size had no line, and a parameter was cut at 256 bytes with no mark. An operator's `vm
send` has no line, and a trace forgets its swaps at a crash.

**Cause.** The trail saw only requests that had matched a route.

**Fix.** Such a change is recorded as `refused`, with its method, path and the names of its parameters. Values are kept up to 64 KiB, and a cut is marked. A 413
leaves before its line is synced.

**Still open.** The second case. No fix was built. A line for each request to a guest would add two syncs on two racks to every request of a program that uses
an operator's certificate, and 400 bytes for good; a line for each name's first use would be cheaper, and would not say what was sent. A trace's swaps are only
in the primary's memory, and keeping them needs room in the VM's state.

**Test.** `test_it_has_changes_that_are_refused_early_and_long_values` in tests/test_audit.py. `test_it_has_an_operators_request_to_a_guest` is expected to
fail.
