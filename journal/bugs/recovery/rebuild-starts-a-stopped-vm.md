# A rebuild started a VM that an operator had stopped

Found by the tester `operator`, a model. Case: `rebuild-starts-a-vm-that-was-stopped`.

## How it showed
The VM was stopped after the snapshot, the site lost power, and after the rebuild it paid again.

## Cause
Only the lease store and the hosts' memory knew of a stop.

## Fix
Each replica saves the latest stop or start that it has seen, with the record's generation and revision. A rebuild leaves a VM stopped if the latest
word is a stop. It never starts one on a replica's word, since a later stop may have reached only hosts of an earlier release. Putting it in the
seating was rejected: an older replica echoes a seating without the field, and would never count as up to date.

## Cost
One small write on each replica for a stop or a start, in new fields that earlier releases skip.

## Test
`Restored.AVmThatWasStoppedSinceStaysStopped` in tools/sim/scenarios/recovery_test.cc.
