# A request that was passed on late paid again in a new VM

Found by the tester `witness`, a model. Case: `a-held-request-pays-again-in-a-new-vm`.

## How it showed
Plain HTTP clients timed out at a host with a bad link, closed, and got 200 elsewhere. The VM was deleted and made again. When the link healed, the
new VM paid the same invoices.

## Cause
A forwarded request named its VM only by name, and its host went on trying for 15 s after the caller had left.

## Fix
A forwarded request carries the id of the VM that its host meant. A primary of a later VM declines it and sends the new record, so a caller that is
still waiting is served. No request is tried again once its caller has left. A primary older than 0.4.0 ignores the id.

## Cost
One system call for each try after the first. A request that waits through a failover is dropped if its caller gives up.

## Test
`Disaster.ARequestThatALinkDelaysDoesNotRunInTheNextVmOfItsName`, and `test_a_request_whose_caller_has_left_does_not_run_in_the_next_vm_of_its_name`
in tests/test_calls.py.
