# A sweep that was behind silenced every VM of its host

Found by the tester `upkeep`, a model. Case: `a-sweep-holds-every-vm-of-its-host`.

## How it showed
One guest changed 900 bytes in each of many pages of 896 MiB, on disks of 40 to 125 MiB/s. A quiet neighbour was silent for 4 to 11 s, and the store
grew to four times its pages.

## Cause
`has_room` refused every VM while the sweep was behind, until the whole sweep ended. On a volume of the advised size, a sweep also planned to clean into all the room that was left.

## Fix
A replica within its share of the limits goes on. A sweep leaves half of the small replicas' room to the log, and each may use its share of that.

## Cost, and what is left
The indexes may take half as much memory again. The store still swells while the log is up to 2 GiB ahead of a sweep, if the volume has the room.

## Test
`StoreTest.ASweepThatIsBehindHoldsUpOnlyTheReplicaThatOutranIt`, and tests/test_sweeps.py.
