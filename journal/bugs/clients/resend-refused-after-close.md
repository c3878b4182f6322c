# A closed Python client refused a request that had been paid

Found by the tester `clients`, a model. Case: `resend-of-a-paid-request-is-refused-after-close`.

## How it showed
Eight threads resent their requests as the manual says while the client was being closed. All got `Invalid`, which means that the request never ran.
The bank had paid all eight.

## Cause
The worker refused work after a close, after a fork and inside a callback, with no regard to the request's past.

## Fix
`send`, `submit` and `resend` now start in one place, which turns such a refusal into `OutcomeUnknown` for a request that has a number or a key, and
attaches the request.

## Test
`test_a_closed_client_does_not_refuse_what_may_have_run` in tests/test_python_client.py.
