# Placement did not count the tables of calls

**Found by** a model, as a cost of [keeping calls' keys in tables](a-key-was-forgotten-after-1024-calls.md).

**How it showed.** A host was given replicas up to its capacity, though each of those it had could hold 3.5 GiB more than was counted.

**Cause.** The placer knew only the sizes in a VM's record, and the tables have none.

**Fix.** A primary reports what its tables take, and the placer counts that for each replica, spare and move.
To set the whole 3.5 GiB aside would have refused most small VMs for room that they never use.

So room is made as they grow. Once tables take a host beyond its capacity, which by default is half of its disk, the controller copies backups from it to hosts of the same site that have room, until it fits.
A host that an operator has overfilled with `--hosts` is left alone.

**Cost, and what is left.** Those copies. Nothing moves if no neighbour has room, and primaries stay. Tables count as empty while their VM has no primary. A host whose disk is full takes no replica in any case.

**Tests.** `Placer.CountsWhatAVmsTablesTake` and `PlannerTest.JustEnoughReplicasLeaveAHostThatTablesHaveOutgrown`.
tests/test_open_placement.py is an expected failure: a VM keeps 114 MiB of awaited replies on hosts with a capacity of 96 MiB.
