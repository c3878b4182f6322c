# Large replies pushed each other out

The fix below is that of 0.4.0. [Awaited replies](../../decisions/calls/awaited-replies.md) have replaced it.

Found by the tester `replies`, a model. Case: `python-client-ends-in-too-old-with-no-fault`.

## How it showed
With receipts of 1 MB and no fault, the Python client ended one request in twenty with `TooOld`. Most were paid, and some had never run. Replies that
large were new, and in no release.

## Cause
A VM keeps 16 of the largest replies, and the client had 64 requests in flight. A repeat's short 410 could also arrive before the first attempt's
reply.

## Fix
The client keeps in flight only as many requests as make 4 MiB of the replies that it has lately seen. It lets one more go after each 0.5 s of
silence, since the others may be waiting for it. A 410 waits up to 5 s for attempts that are still open.

## Cost
An inbox's first burst waits up to 0.1 s for one reply.

## Test
`test_few_requests_are_in_flight_when_their_replies_are_large` and `test_a_repeat_that_is_too_old_does_not_beat_the_attempt_that_carries_the_reply`,
in tests/test_python_client.py.
