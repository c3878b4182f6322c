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

## Still open
The tester `gates`, a model too, showed the same on the hop from the client (`a-closed-request-pays-in-the-next-vm`): a link that returns delivers a request ahead of its caller's close.
An operator's change waits for the caller's kernel to answer a probe. That would cost every sparse request a delayed acknowledgement, about 40 ms, so it should be done only where the connection
was quiet since before the VM was made. That is not built. `Keel-Vm-Id`, which the Python client and `vm send` give, prevents it.
`test_a_closed_request_that_a_link_delivers_late_does_not_run_in_the_next_vm_of_its_name` is expected to fail.

## Cost
One system call for each try after the first. A request that waits through a failover is dropped if its caller gives up.

## Test
`Disaster.ARequestThatALinkDelaysDoesNotRunInTheNextVmOfItsName`, and `test_a_request_whose_caller_has_left_does_not_run_in_the_next_vm_of_its_name`
in tests/test_calls.py.
