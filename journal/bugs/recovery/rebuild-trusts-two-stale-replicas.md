# A rebuild took two stale replicas for a majority

Found by the tester `leads`, a model. Case: `known-k13-rebuild-resumes-from-two-stale-replicas`.

## How it showed
A member that was off, and one that had lost its seat earlier, resumed a counter at 2 after a confirmed 6. It also happened with no `--lost`, when the
two fresh hosts came back with empty disks.

## Cause
Any two replicas of one generation counted as evidence, and an emptied disk did not count as lost.

## Fix
Hosts report each replica's roster, and the two must agree on it too. If no two replicas share a roster, a host with no replica at all counts as a
lost disk. I first counted only hosts that had never begun a life, which missed the case: an empty host founds an empty store anew before the others
object. A host of an earlier release reports no roster, and is taken as before. So is an emptied disk that has since been given other replicas.

## Cost
Such a VM waits for `vm recover`.

## Test
`StaleReplicasTest` in src/control/rebuild_plan_test.cc.
