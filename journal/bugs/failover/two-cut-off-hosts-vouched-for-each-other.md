# Two hosts that were cut off together vouched for each other

Found by the tester `repeats`, a model. Case: `two-hosts-cut-off-together-serve-the-revoked`.

**How it showed.** `keel cert revoke` waited for two silent hosts, and succeeded. One of them then took the revoked client's payment, and passed it on when the cut healed.

**Cause.** Without the lease store, any one host on another rack could vouch for a list, and so two could for ever.

**Fix.** Without the store a host needs a majority: of the hosts of the VM in question, or of all hosts. It asks them when a request comes. A VM that runs has such a
majority, so it still serves. The command makes sure that each majority has a host that knows, and exits with 5 where it cannot: two hosts of a VM cannot tell a cut from the loss
of all the others. A second check at the primary was the other idea. It does nothing when the primary is one of the pair or runs 0.3.0, and needs a new field. [It was added later](../security/a-revoked-payment-was-made-as-a-cut-healed.md).

**Why the rest stays.** Take two runs in which two of a VM's hosts hear nobody else from some moment on. In one, all other servers have died. In the other they are cut off, and take a revocation. The two hosts get the same messages in both.
In the first they must serve, for however long: a running VM needs only two replicas and no lease store. So they serve in the second. The same holds for most hosts. A list that expires without the lease store
would close this, and end every VM's service in each longer outage of the store. What is possible is that the command never claims success, and it does not.

**Cost.** While the store is down, a VM's first request after a pause of 3 s waits for one round trip, and a host that lacks both majorities answers 503 after a second.

**Test.** The three tests from `test_hosts_on_two_racks_that_are_cut_off_together_do_not_vouch_for_each_other` on, in tests/test_revocation.py.

**It is a stated condition.** The same argument covers one host that is cut off with the lease store: it gets the same messages as when all other hosts have died, and must then let an operator in to mend the cluster.
Two tests demanded a refusal in these runs, and were expected to fail: `test_two_hosts_of_a_vm_that_are_cut_off_together_refuse_what_was_revoked_meanwhile` and
`test_a_host_that_is_cut_off_with_the_lease_store_refuses_what_was_revoked_meanwhile`. The first contradicts `test_two_hosts_of_a_vm_serve_it_with_nobody_else_and_so_must_hear_of_a_revocation`.
`test_the_command_succeeds_only_once_hosts_that_are_cut_off_together_refuse` replaces both, with the same two cuts: the command exits with 5 while it cannot reach those hosts, and they refuse once it exits with 0.
