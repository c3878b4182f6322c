# No answer ever came over a slow line

Found by the tester `clients`, a model. Cases: `python-client-never-gets-an-answer-on-a-slow-line`,
`the-manuals-curl-loop-spins-from-another-continent`.

## How it showed
With a round trip of 0.5 s, or 60 KB on 1 Mbit/s, the Python client paid and then timed out. The manual's curl loop never connected at 150 ms.

## Cause
The client kept three attempts and closed the oldest for each new one, so none lived for over 1.2 s. The loop gave both handshakes 0.25 s for ever.

## Fix
A new attempt replaces the newest, so the first two run to their end. Intervals that double were rejected: after a minute's silence the client would
have been up to half a minute late. The loop's limits grow with each round in which no host is reached.

## Test
`test_an_attempt_on_a_slow_line_is_left_to_finish` in tests/test_python_client.py.
