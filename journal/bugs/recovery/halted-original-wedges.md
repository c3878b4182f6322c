# A halted original was paused for good by the next power cut

Found by the tester `operator`, a model. Case: `halted-original-wedges-after-a-power-cut`.

## How it showed
After its import and a power cut it showed as paused, `status` asked for rebuilds that cured nothing, and `ok-to-stop` refused for its hosts.

## Cause
Hosts that have all restarted ask the service whether a later generation has opened the stream. The import's fence is such a generation.

## Fix
They do not ask about a VM whose freshest log ends in a halt, since it will never send or answer anything new. A held copy, whose halt can be lifted,
is still asked about.

## Test
`test_a_halted_original_stays_halted_through_a_power_cut_after_its_import` in tests/test_import_repeats.py.
