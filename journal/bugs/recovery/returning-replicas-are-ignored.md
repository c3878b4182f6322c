# Replicas that returned after a rebuild were ignored

Found by the tester `operator`, a model. Cases: `replicas-that-return-after-a-rebuild-are-ignored`, `known-k13-rebuild-beside-two-cut-off-hosts`.

## How it showed
Two hosts were off, or only cut off, during `rebuild --lost`, and came back whole. The VM stayed paused, a second rebuild was refused, and the forced
recovery kept 1 payment of 6 and deleted the good copies.

## Cause
The new record had no seat for them. `vm recover` asked only the record's hosts, and any replica with the record's id counted as explained.

## Fix
One test, `has_better_replicas`, says whether a VM that a rebuild left without a majority now has a fresher replica or a voting pair. If so another
rebuild may run, and `vm recover`, which asks every host, refuses and says so.

## Test
`Restored.ReplicasThatReturnAfterARebuildAreTakenInByTheNext` in tools/sim/scenarios/recovery_test.cc.
