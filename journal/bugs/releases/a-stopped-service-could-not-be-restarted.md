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
The fix [lost payments, and was undone](a-stopped-service-lost-a-payment.md), with its test. The other case is [still open](one-retry-blocked-restarts.md).
