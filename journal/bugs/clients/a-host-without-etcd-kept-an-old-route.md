# A host without etcd kept an old route

**Found by** a tester (a model).

**How it showed.** One host was cut from etcd, or paused, while a hostname passed to another VM. A new key was then paid by both VMs. That host also let strangers pay after `--client-ca` and `unexpose`. All commands exited with 0.

**Cause.** A host routed by its copy of the records at any age, the command only slept for 1.25 s, and the VM took whatever terms a gateway brought.

**Fix.** [The VM commits its hostnames' terms](../../decisions/calls/a-vm-commits-its-hostnames.md), and from level 10 refuses a request that came by an older record.

**Cost.** Changing or ending a VM's hostname needs its primary. A hostname cannot leave a VM that has no quorum until that VM is deleted. A 403 waits for one read of etcd.

**Tests.** tests/test_hostname_changes.py, and `Routes.*`.
