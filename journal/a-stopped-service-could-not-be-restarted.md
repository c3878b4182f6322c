# A stopped service could not be restarted

Found by the tester `books`, a model. Case: `a-stopped-service-cannot-be-restarted`.

## How it showed
A service gave up one call, and was stopped a second later. Every restart was then refused, as waiting for a swap's outcome.

## Cause
A restart waits for a caller that may try again, until a timer in the guest ends that. A stopped guest's timer never runs.

## Fix
No caller is awaited while the VM is stopped. The same tester's `one-retry-blocks-later-restarts` is still open: after one retry, a service that keeps
giving calls up always has a caller away.

## Test
`test_a_service_that_was_stopped_just_after_it_gave_a_call_up_is_restarted` in tests/test_restart_ends.py.
