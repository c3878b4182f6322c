# Two old disks undo commits

Read out of the promises by the tester `journal`, a model. **It is open for copies that are younger than 10 s.**

**How it shows.** Two of a VM's disks are put back together while the third is behind. The VM resumes without its last commits, and halts only if one of them sent a swap.

**Why it cannot be closed.** Commits are on two disks and nowhere else. Once both have forgotten one, the cluster is in a state that it would also be in had that commit never been made, and then it must resume.
Only a third write in each commit could tell the two apart.

**What is now noticed.** Each write of a host's record in the lease store carries a position that its store had 5 to 10 s before. A mark that a member is out is such a write, and while one of its VMs has a member out the host
writes every 5 s. A disk that opens at a lower position is an old copy, and takes a new id. With two of them the VM stays paused until an operator accepts the loss.

**Cost.** Those writes. A single old disk is now refilled under a new id, where it was a suspect, and meanwhile helps no quorum. The delay keeps a copy of a moment ago a suspect. It needs level 6, since an older release would
carry the position over to another disk.

**Tests.** `test_two_disks_that_go_back_by_some_seconds_beside_a_laggard_are_noticed`. `test_two_old_disks_and_a_laggard_do_not_undo_a_reply` has no time between the copy and the cut, and is expected to fail.
