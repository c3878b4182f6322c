# A silent host had the lease store to itself

Found by a developer, a model, by reading, and then shown on the real programs.

**How it showed.** One host and etcd were cut off from the other hosts and from the operator. `keel cert revoke operator:ana` exited with 0, and ana then deleted a VM through that host.

**Cause.** The command waited 3 s for the silent host's list to run out. But the revocation had never reached the lease store, which went on confirming that list.

**Fix.** With one host silent, the 3 s count from when another host finds its own list in the lease store. If none does, the command exits with 5.

**Cost.** It also exits with 5 if etcd and one host are merely down, which looks the same. The silent host still accepts the certificate until the cut heals.

**Test.** `test_without_the_lease_store_commands_find_a_host_that_has_only_just_joined` in tests/test_revocation.py. It used to expect the false success.
