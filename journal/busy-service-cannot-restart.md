# A busy service is refused a restart at a healthy bank

Found by the tester `releases`, a model. Case: `busy-service-cannot-be-restarted-or-taken-back`.

## How it showed
With eight workers and a bank of 50 ms, `vm restart` was refused each time, and taking back a bad release was slow, and once failed. 0.3.0 restarts it
in a second, but abandons requests that are then paid, which is worse.

## Cause
By reading: `awaits_outcome` asks for an instant with no open swap, before the program has been told to stop making them.

## Fix
None yet. To try: wait only for the swaps that were open when the restart began to finish.

## Test
None yet.
