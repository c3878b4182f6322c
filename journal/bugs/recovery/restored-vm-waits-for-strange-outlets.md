# A restored VM waited for an outlet that it never had

Found by the tester `operator`, a model. Case: `restored-vm-waits-for-outlets-it-never-had`.

## How it showed
After a power cut it stayed paused while another VM's bank was down.

## Cause
The review asks every outlet about an original that has ended, and recorded a stream for each. A stream in the state counts as an outlet that the VM
was given.

## Fix
It records nothing for an outlet that has no stream. Copies that earlier releases made keep theirs.

## Test
`test_a_restored_vm_does_not_wait_for_an_outlet_that_it_never_had` in tests/test_named_outlets.py.
