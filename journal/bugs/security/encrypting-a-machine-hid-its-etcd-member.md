# Encrypting a machine hid its etcd member and audit trail

Found by the tester `upkeep`, a model: `encrypting-hosts-in-use`.

**How it showed.** The manual said to stop the host and start it on an empty volume at `/var/lib/keel`. An etcd member of that machine ran on from hidden files,
and at the next restart of two members the lease store was empty. Audit lines were lost, and the plain files stayed under the mount.

**Cause.** The procedure took that folder to hold only replicas.

**Fix.** The runbook stops every server of the machine, copies the folder to the volume, and erases the plain copy. `ok-to-stop` also [copies the
trail](retired-hosts-took-audit-lines.md). Following the old text still empties an etcd member.

**Cost.** The host is down while its store is copied.

**Test.** `test_encrypting_a_machine_that_is_in_use` in tests/test_runbook.py, where an empty folder stands for the volume. It was not run on LUKS.
