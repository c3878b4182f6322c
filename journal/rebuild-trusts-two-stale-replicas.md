# A rebuild took two stale replicas for a majority

Found by the tester `leads`, a model. Case: `known-k13-rebuild-resumes-from-two-stale-replicas`.

## How it showed
A member that was off, and one that had lost its seat earlier, resumed a counter at 2 after a confirmed 6. It also happened with no `--lost`, when the
two fresh hosts came back with empty disks.

## Cause
Any two replicas of one generation counted as evidence, and an emptied disk did not count as lost.

## Fix
Hosts report each replica's roster, and the two must agree on it too. A host that has never lived and has no replica counts as a lost disk. A host of
an earlier release reports no roster, and is taken as before. So is a disk that was emptied and had begun a life before the store was lost: nothing
shows that any more.

## Cost
Such a VM waits for `vm recover`.

## Test
`StaleReplicasTest` in src/control/rebuild_plan_test.cc.
