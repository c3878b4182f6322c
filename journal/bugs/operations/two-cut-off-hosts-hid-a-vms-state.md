# Two hosts that were cut off hid a VM's state

**Found by** CI, in `test_a_primary_without_a_majority_pauses_says_why_and_resumes`.

**How it showed.** With two of four hosts cut off, `keel vm show` said `unknown` in 9 runs of 24, although it could reach the primary.

**Cause.** After one `unknown` the command asked just one more host. The first guess was that the test's bound of 3 s had been missed, but those runs all resumed within 0.22 s.

**Fix.** It asks on until a host knows the state or the primary, or until it has asked most hosts or all that answer.

**Cost.** A few more calls while hosts are cut off.

**Test.** `test_a_vm_is_shown_although_the_first_hosts_that_are_asked_are_cut_off`.
