# An older host said that no force was needed

Found by a tester, a model.

**How it showed.** During an upgrade, a VM waited because [two disks had gone back](../../decisions/foundations/two-old-disks-undo-commits.md), and its reason said to run `keel vm recover`. That said "it needs no force" whenever it drew a host of 0.3.0.

**Cause.** The host that is asked makes the plan, and an older one ignores the report of a lost commit. It also ignores that of a replica which is being mended.

**Fix.** The command lists the hosts, and asks one of the highest wire version.

**Cost.** One more call, which waits for hosts that are down.

**What is left.** A host of 0.3.0 still answers so to an older command, to a direct call, or if the profile lists no upgraded host that answers. That refusal changes nothing.

**Test.** `test_an_older_host_is_not_asked_whether_a_vm_needs_force` in tests/upgrade/test_older_hosts.py.
