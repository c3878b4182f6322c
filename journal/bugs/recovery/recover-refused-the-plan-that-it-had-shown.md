# `vm recover` refused the plan that it had just shown

**Found by** the suite, once, in `test_a_recovered_vm_is_told_of_the_copy_that_replaced_it`.

**How it showed.** A recovery got 409 under a second after the VM's hosts had started. That answer's text was not kept. The same steps, made quickly, give "the primary had a lease a moment ago".

**Cause.** Grants are not stored, so a replica that starts assumes that it has just granted the longest lease. The plan did not look at that, and the force refused for it. A test then hid this by trying again.

**Fix.** The survivor's host waits the lease out, for up to 3 s. It checks the generation, the plan and the consent anew at each try. That also covers a record whose goal changes meanwhile. The test's retry is gone.

**Cost.** A refusal for a lease that really is being renewed comes 3 s later.

**Test.** `test_a_plan_that_is_shown_just_after_the_survivor_has_started_can_be_carried_out`.
