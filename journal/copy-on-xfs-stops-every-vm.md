# A copy of a store on XFS took the room that the store had kept

Found by the tester `upkeep`, a model. Case: `a-copy-on-xfs-stops-every-vm`.

## How it showed
After `cp -a` of `data_dir` to the same nearly full XFS volume, even a small VM was silent until the copy was deleted. Nothing was lost.

## Cause
By reading: the copy shares blocks, so each overwrite needs new ones, and `fallocate` does not unshare them.

## Fix
None yet. To try: `FALLOC_FL_UNSHARE_RANGE` on the kept segments when free room falls.

## Test
None. The suite runs in a user namespace, where XFS cannot be mounted.
