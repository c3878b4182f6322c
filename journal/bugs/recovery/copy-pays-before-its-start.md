# An import paid open swaps without being started

Found by the tester `operator`, a model. Case: `copy-that-was-never-started-pays`.

## How it showed
A VM was exported with three swaps open, and deleted so that they would never be paid. An import, made only to look at it, paid all three.

## Cause
The import's own review lifted the hold, and a primary sends swaps whether or not its VM is to run.

## Fix
A copy's state has an extension until its holder first sees that it is to run, and its streams stay closed until then. A VM that was stopped after
running still sends what it had committed. A holder of an earlier release ignores the extension.
`vm recover` of such a copy used to wait for a service that is never asked (the case `recover-of-a-held-copy-never-returns`). A copy that has sent
nothing now counts as checked.

The tester `repeats`, a model, showed that such a holder then pays after a failover (`an-unstarted-copy-pays-on-a-host-of-0.3.0`). So below level 6 an
import leaves a copy with open swaps held, and says that `vm accept` lets it send them.

## Test
`test_a_copy_sends_no_open_swap_until_it_is_started` and `test_a_held_copy_is_recovered_without_waiting_for_the_service` in
tests/test_import_repeats.py.
