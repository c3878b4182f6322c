# A slow create landed after a delete

Found by the tester `drains`, a model. Case: `slow-create-pays-after-delete`.

**How it showed.** A 12 MiB job was created on a disk of 3 MiB/s, and the command got Ctrl-C after 1 s. `vm delete` found nothing at 4.6 s, and the job paid at 10 s.

**Cause.** A delete that found nothing wrote nothing, so the create's swap still succeeded.

**Fix.** Every delete first renews `/keel/deletes/NAME`. The host that takes a create reads that key before any slow work, and passes its value to the primary. The swap that makes the record is conditional on it,
in the same etcd transaction. So a create lands before the delete reads the record, or never. `keel vm delete` used to stop when its own look found nothing, and now sends the delete all the same.

| Option | Why not |
|---|---|
| Look for the caller again before the swap | It narrows the gap and leaves it open. And a caller that times out on a slow disk would have each try thrown away |
| Have the delete write a tombstone | Tombstones are swept, which takes the key back to "missing". And the sweeper's and failed creates' own writes would refuse sound creates |

**Cost.** A read and a write for each delete, two reads for each create, and one small key for each name that was ever deleted. A host of 0.4.0 neither renews the key nor heeds it.

**Tests.** `test_a_create_whose_caller_has_left_does_not_land_after_a_delete_that_found_nothing`, by the route and by the command, and `test_a_create_that_a_delete_overtakes_says_so_and_does_not_try_again`.

**A mistake on the way.** `swap_if` took one condition, where an empty key meant none, and now takes a list. The rebuild passed its empty one on, which etcd refuses and the simulator's store did not. That store now asserts it.
