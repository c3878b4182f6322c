# A rebuild lowered the level for a host that had been refused

Found by the tester `operator`, a model. Case: `rebuild-lets-a-refused-old-host-back-in`.

## How it showed
A forgotten host of 0.2.0 got in while the store was empty. The rebuild set level 4, and a VM that moved there lost its kept executables.

## Cause
A broken seal began at level 4.

## Fix
A host that knew a higher level writes it into the broken seal, which shuts the old host out again. If every newer host has restarted too, none
remembers the level.

## Test
`test_an_emptied_lease_store_keeps_the_level_that_its_hosts_knew` in tests/test_old_lease_store.py.
