# The Python client overran its timeout after a large reply

Found by the tester `audit`, a model. Case: `python-timeout-is-ignored-at-the-door`.

## How it showed
After one reply of 1 MB the bank stalled, and 40 payments were submitted. `send(timeout=1)` then returned after 18 s.

## Cause
Requests take a lock in turn while they wait for room among large replies. Only its holder looked at the time.

## Fix
One timeout covers the whole wait to be let in.

## Test
`test_the_timeout_counts_behind_requests_that_wait_for_large_replies` in tests/test_python_client.py.
