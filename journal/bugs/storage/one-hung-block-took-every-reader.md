# One hung block took all of the store's readers

Found by the tester `disks`, a model. Case: `one-hung-block.py failover`.

**How it showed.** Reads of one block hung, the first of a segment. Within 6 s all four `keel-images` threads waited for it, so no replica of the host could be read. The VMs that it then claimed stayed in "reading the VM's state".

**Cause.** `keep_checking_witnesses` began new reads every 500 ms, whether or not the last had returned. The scrub and the check of keys already wait for theirs.

**Fix.** It checks one segment after another, and starts its timer when the last has returned.

**Cost.** While one read hangs, no other witness is checked. On a slow disk a round takes longer.

**Test.** `Unreadable.AWitnessWhoseReadHangsTakesOneThread`. Without the fix 896 tasks wait, and with it 3.
