# A disk whose reads hung silenced a guest

Found by reading, by its developers, who are models. It had no case until its test.

**How it showed.** A guest touched a page that was only on its primary's disk, and the read never returned. Writes worked, so the host renewed its lease and passed for well.

**Cause.** The test of a disk is a write, and a runner that waits for a page counts as sound.

**Fix.** The thread that serves a runner notes when each read began. After 1.5 s in one read, of at most 64 KiB, the holder hands over as it does for a runner that cannot start.
The heir must be current and have a prompt disk, so disks that are all overloaded move nothing. The guest can cut no last epoch, so it goes on from its last checkpoint, as after a crash.

**Cost.** Two readings of the clock for each read. The VM is silent for a little over 2 s. If every member's reads hang while their writes are prompt, it goes round them.
The host is not marked, so a later move may bring the VM back. Runners that end there are not reaped until the read returns.

**Test.** `test_a_primary_whose_reads_hang_lets_go` holds that thread at its next `pread`.
