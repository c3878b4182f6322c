# A primary takes its own load for a bad link

Found by the tester `distance`, a model. Case: `own-load-is-taken-for-a-bad-link-again`. It is open: the fix below was undone.

**How it showed.** With every link at 40 Mbit/s, a primary with four writing VMs gave up all four after about a second. They then filled the heir's link.

**Cause.** Its soundings waited behind its own checkpoints, and were compared with those of the backups' link, which was idle.

**The attempt** (2528982). While a path carries data, the comparison uses the time that 9 KiB take at that path's measured speed. A link that is narrow or lossy for this host alone is slow by that measure too.
The sounding's own time still counts if the backup is over 250 ms away, or if the link is that slow and has delivered no checkpoint for 1 s.

**A wrong guess.** At first the path's distance was added to that time. On real links heartbeats wait in the same queue, so the distance was the load again.

**Cost.** In the simulator a busy primary on a lossy link had its slowest answer up to 0.9 s later, and within 2 s. A busy one that is 100 ms away keeps its VMs.

Links so full that no checkpoint arrives for 1 s still passed for bad ones: in the simulator, eight writers on 256 KiB/s.

**Why it was undone.** The tester `links`, a model, had netem lose 25 to 30% of a primary's packets. A VM that was writing then stayed there, silent for 5 to 18 s. Without the attempt it was handed over within 2.5 s.
That breaks the promise of 3 s, and is worse than a needless hand-over. The simulator had not shown it, so a next attempt must be tried on real TCP, with a guest that writes.
A check of the undo, with 300 blocks a second and four tries each, showed less: the VM left after 1.1 to 11.1 s with the attempt, and after 1.1 to 1.4 s without. The longest silences were 2.65 and 1.38 s.

**Tests,** expected to fail. `APrimaryWhoseOwnVmsFillItsLinkKeepsThem` and `APrimaryWhoseOwnVmsStallItsLinkKeepsThem`.
