# A distant controller prevented all repair

**Found by** a developer (a model), when `test_a_dead_backup_is_replaced_though_the_other_is_distant` failed once.

**How it showed.** The controller's host became 400 ms distant, and a dead backup was not replaced in 40 s. That host was elected anew every 1.6 s.

**Cause.** Each claim took 1.6 s, and holds for 2.7 s from when it was sent. So every term ran out before the next began, and the controller was dropped in mid-round.
Yet the claims kept the key fresh, so no other host stepped in.

**Fix.** A host resigns once two claims in a row have each taken over half of that 2.7 s.

**Cost.** After two such claims a host abstains for 9 s, even if etcd was slow for all. Creates and repairs can wait that long after it recovers.

**What is left.** By reading, claims that land but always time out would still keep the key fresh.

**Test.** `test_a_dead_backup_is_replaced_though_the_controller_is_distant`. It failed in two of four runs without the fix. In the others, another host took over as the link slowed.
