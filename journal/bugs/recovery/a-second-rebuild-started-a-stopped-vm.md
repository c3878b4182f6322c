# A second rebuild started a stopped VM

Found by the tester `salvage`, a model. Case: `second-rebuild-starts-a-stopped-vm`.

## How it showed
A VM was stopped while one host was down. A rebuild without the other two left it paused. They returned, and the next rebuild started it.

## Cause
The first rebuild copied the snapshot's goal into a record of a far higher generation, which outranked the real stop. The returning replicas also
overwrote their stop on reading it.

## Fix
A record with no majority does not count as a start, and a replica notes a start only as a member.

## Test
`Restored.AStopThatOnlyTheReturningReplicasKnowOfIsKept`.
