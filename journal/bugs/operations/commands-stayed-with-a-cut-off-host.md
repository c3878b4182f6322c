# Commands stayed with a cut-off host

**Found by** the testers clients, operator and core, all models. Cases: `known-b7-vm-send-fails-through-a-host-cut-from-the-primary`,
`commands-fail-when-one-host-lacks-etcd`, `reused-name-unreachable-without-etcd`.

**How it showed.** A command failed if it picked a host that was cut from the primary or the lease store. Without the lease store, a
namesake's former hosts never found a running VM.

**Cause.** `keel` left only a host that ignored its probes. A host with a tombstone asked nobody but the lease store.

**Fix.** After a 503, `keel` asks one other host, and so does an export whose host lacks the record. `vm send` asks a second host as well
after 2 s. A host asks all hosts for a VM whenever what it knows leads nowhere.

**Cost.** When the whole cluster lacks a quorum, a command takes twice as long to say so.

**Test.** `test_a_command_gets_past_a_host_that_is_cut_off` and `test_a_vm_whose_name_was_used_before_is_found_without_the_lease_store` in
tests/test_calls.py.

**Placement.** A create or an import still failed if the host without the lease store was made its primary, and the controller chose the same one each time. Hosts now report that they lack it.
Such a host is the last choice for a new VM or a hand-over, and is not rebalanced onto. `test_a_new_vm_is_not_given_to_a_host_that_lacks_the_lease_store` shows it.
