# A primary took its own load for a bad link

Found by the tester `distance`, a model. Case: `own-load-is-taken-for-a-bad-link-again`. It was in no release.

**How it showed.** With every link at 40 Mbit/s, a primary with four writing VMs gave up all four after about a second. They then filled the heir's link.

**Cause.** Its soundings waited behind its own checkpoints, and were compared with those of the backups' link, which was idle.

**Fix.** While a path carries data, the comparison uses the time that 9 KiB take at that path's measured speed. A link that is narrow or lossy for this host alone is slow by that measure too.
The sounding's own time still counts if the backup is over 250 ms away, or if the link is that slow and has delivered no checkpoint for 1 s.

**A wrong guess.** At first the path's distance was added to that time. On real links heartbeats wait in the same queue, so the distance was the load again.

**Cost.** In the simulator a busy primary on a lossy link had its slowest answer up to 0.9 s later, and within 2 s. A busy one that is 100 ms away keeps its VMs.

**What is left.** Links so full that no checkpoint arrives for 1 s still pass for bad ones: in the simulator, eight writers on 256 KiB/s.

**Test.** `Overload.APrimaryWhoseOwnVmsFillItsLinkKeepsThem`.
