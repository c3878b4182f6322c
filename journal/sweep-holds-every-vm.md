# A sweep that is behind silences every VM of its host

Found by the tester `upkeep`, a model. Case: `a-sweep-holds-every-vm-of-its-host`.

## How it showed
One guest changed 900 bytes in each of many pages of 896 MiB, on disks of 40 to 125 MiB/s. A quiet neighbour was silent for 4 to 11 s, and the store
grew to four times its pages.

## Cause
By reading: `has_room` in segments/sweeper.cc refuses every VM while the sweep is behind, until the whole sweep ends.

## Fix
None yet. To try: hold back only the replicas whose patches the sweep is behind on.

## Test
Expected to fail: tests/test_sweeps.py.
