# A damaged tail passes for a torn one

Shown by the tester `leads`, a model, with `known-k3-damaged-tail-passes-for-a-torn-one`. **It is open.**

**How it shows.** A backup loses power with an old `acknowledged`, and its newest frames are damaged. It cuts them as torn, and says nothing. If the primary's disk is lost too and the third host is behind, a confirmed reply is undone.

**Cause.** No commit waits for the sync of `acknowledged`, and the kernel may leave it for 30 s.

**What I tried.** I synced the file 100 ms after a commit, off the commit's path, and then only once the log was quiet. A unit test showed that this narrows the window from 30 s to 200 ms. It does not close
it, and the case, which sets the old mark by hand, still showed. Each version also changed the simulator's draws, and one scenario then failed: `StandIn.NoneIsCalledWhileEveryMemberIsSlow` (the slowest of three slow
disks got a stand-in), and then `StandIn.ASlowBackupHoldsTheGuestBackOnlyUntilItsStandInIsWhole` (134 checkpoints, where over 135 are due). I took the sync out again. The first failure came back without it, and
is [fixed](one-slow-answer-called-a-stand-in.md). The second did not, and I have not found its cause.

**What I considered, and did not build.**
- To wait for that sync in every commit would close it, for a second sync after the first in each.
- The bytes cannot tell. In a reused segment the blocks past the log's end hold anything, and a good head with a bad body is just what a tear leaves.
- To call every such tail damage would give most disks a new id after a common power cut, and so lose VMs that survive today.

**Test.** `test_a_frame_that_is_damaged_in_the_instant_of_a_power_cut_is_missed`, which is expected to fail.
