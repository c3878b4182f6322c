# A forced recovery chose a replica that could never take over

Found by the tester `core`, a model. Cases: `recover-refused-after-two-emptied-backups`, `recover-refused-beside-a-non-member`.

## How it showed
With two emptied backups beside a primary that ran on, `vm recover --accept-loss` was refused for ever unless the primary's name sorted first.

## Cause
Of equally fresh replicas it took the first by name, and the paused primary went on renewing its lease there.

## Fix
The holder wins a tie.

## Test
`test_the_primary_is_the_survivor_beside_two_emptied_backups` in tests/test_sick_hosts.py.
