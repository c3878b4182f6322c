# Repeats of one key stalled a host

Found by a tester (a model). Case: `repeats-of-one-key-fail-a-hosts-vms-over`.

**How it showed.** Thousands of abandoned repeats of a slow request each got a copy of its response, in one turn. keeld took 4 GiB, and its VMs failed over.

**Cause.** Every repeat went to the primary, and stayed there after its caller had left.

**Fix.** A gateway sends the repeats of a key one at a time, and drops those whose callers have left. The primary drops a waiting try once its host has given it
up.

**Cost, and what is left.** Repeats at one host are answered one after another, and those beyond 256 get 503.

**Tests.** `CourierTest.SendsRepeatsOfAKeyOneAtATimeAndNoneWhoseCallerHasLeft`.
