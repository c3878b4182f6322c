# A late apply acted on its old plan

**Found by** a tester (a model), with `prune-deletes-a-vm-that-no-longer-matches`. The journal had the frozen command.

**How it showed.** `--prune team=a` deleted a VM that another file had given to team b meanwhile. A frozen command could still create, grow, label and prune after an abort.

**Cause.** Only restarts and marks were fenced. The prune came after the record had gone, and a command that restarted nothing had no record.

**Fix.** Each command that changes anything holds a record to its end, with all of its VMs. Its requests name the record's driver in a header, and a host makes a change only if that record still has the VM. A later command takes its own VMs out of earlier records before it plans. The prune looks at each VM again, and the delete is conditional on the labels that it saw.

**Cost.** Two reads of etcd for each change. Of two commands for the same VMs, the earlier exits with 5. The host's check at first came [before the change, and not in one swap with it](an-overtaken-apply-landed-one-change.md). Hosts of 0.5.0 ignore the header.

**Wrong guesses.** The VM's own fence cannot cover a create, since there is no VM yet.

**Tests.** tests/test_apply_fences.py.
