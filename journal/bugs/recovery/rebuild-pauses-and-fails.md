# A rebuild paused every VM and then could not finish

Found by the tester `operator`, a model. Cases: `rebuild-without-a-third-rack-pauses-everything`, `rebuild-pauses-everything-for-one-cut-off-host`,
`rebuild-puts-all-lost-replicas-on-one-host`.

## How it showed
With one of three racks gone and an empty store, or beside a host that could not reach the store, it failed after it had paused everything. Where it
did succeed, it gave every lost replica to the first host by name.

## Cause
An empty store knows no lost host's rack, so the third seat went to any live host, or to none. The first survey did not ask whether a host reaches the
store, and the plan was made only after the pause.

## Fix
The lost host keeps the seat, on the rack that the address book remembers, and repair fills it. A host that does not reach the store does not count as
answering, so it can be named as lost. The plan is tried once before anything is paused.

## Test
`StaleReplicasTest.ALostHostKeepsItsSeatForRepairToFill`, and `test_a_rebuild_that_one_host_cannot_join_pauses_nothing` in
tests/test_old_lease_store.py.
