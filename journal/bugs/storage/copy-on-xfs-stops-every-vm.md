# A copy of a store on XFS took the room that the store had kept

Found by the tester `upkeep`, a model. Case: `a-copy-on-xfs-stops-every-vm`.

## How it showed
After `cp -a` of `data_dir` to the same nearly full XFS volume, even a small VM was silent until the copy was deleted. Nothing was lost.

## Cause
The copy shares blocks, so each overwrite needs new ones. The store counted its free segments, and those that a sweep would free, as room.

## Fix
The first write to a segment asks whether it is shared. If so, and the volume has less room than the store holds, the store finds all shared segments. Free ones become holes, which must be allocated like any other,
and sweeps do not clean the rest. So the store is simply a full one.

## Cost, and what is left
One `FIEMAP` call a segment, and one for the whole file every 2 s while such a copy exists. A copy on a volume with less free room than a segment or two still stops the log.

## Test
`StoreTest.ACopyThatSharesItsBlocksStopsNeitherASmallReplicaNorARemoval`, on the fake disk: the suite cannot mount XFS.
