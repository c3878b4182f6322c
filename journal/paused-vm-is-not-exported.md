# A paused VM was not exported if its primary was down

Found by the tester `operator`, a model. Cases: `paused-vm-with-dead-primary-is-not-exported`, `paused-vm-is-not-exported-after-a-restart`.

## How it showed
With the primary and one backup dead, `vm export` exited 4, although the third host had a whole replica.

## Cause
The command always asked the record's primary.

## Fix
For a paused VM it takes the freshest whole replica that answers.
The second case is still open: a host that has restarted refuses until a primary has confirmed its log's tail.

## Test
`test_a_vm_that_stays_paused_can_be_exported` in tests/test_import.py. The open half is in tests/test_sick_hosts.py.
