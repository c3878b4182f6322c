# The monotonic clock went back to zero at a restart

Found by the tester `guests`, a model. Case: `the-monotonic-clock-goes-back-at-a-restart`.

## How it showed
A program read 3 s, crashed, was restarted by its policy, and read almost 0.

## Cause
The clock is kept in the VM's memory, which a restart empties.

## Fix
The holder reads the clock from the old memory, and commits it as an `Extension` in the checkpoint that empties that. A newly loaded program goes on from
there, on whichever host it first runs. A rehearsal gets the running program's clock, since its disk may hold such times.

## Cost
A restart reads one more page. A holder of 0.3.0 or earlier still starts a new program at zero.

## Test
`test_the_monotonic_clock_goes_on_through_restarts` in tests/test_restart_ends.py.
