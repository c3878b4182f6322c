# stale-write accused a replica that did not vote

Found by the tester `core`, a model. Case: `stale-write-false-alarm`.

## How it showed
Beside a host that was waiting for the lease store it printed DID NOT REFUSE, and exited 1.

## Cause
Such a host drops every write in silence, and the command took silence, and any error, for acceptance.

## Fix
The host answers 503, and the command exits 4 for a replica that it could not ask.

## Test
`test_a_replica_that_does_not_vote_is_not_said_to_have_taken_a_stale_write` in tests/test_sick_hosts.py.
