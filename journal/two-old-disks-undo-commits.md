# Two old disks undo commits

Read out of the promises by the tester `journal`, a model. **It is open.**

**How it shows.** Two of a VM's disks are put back together while the third is behind. The VM resumes without its last commits, and halts only if one of them sent a swap.

**Why it cannot be closed.** Commits are on two disks and nowhere else. Once both have forgotten one, the cluster is in a state that it would also be in had that commit never been made, and then it must resume.

**What could still be noticed.** A host's record in the lease store says which serial its disk had when the life began, so a copy from an earlier life is noticed. If the host wrote that field again
every few seconds while its store changes, so would any copy older than that. This is not built. It costs a steady write to the lease store from each busy host, and turns an old disk from a suspect into a lost one,
which the tests of old disks would have to follow.

**Test.** `test_two_old_disks_and_a_laggard_do_not_undo_a_reply`, which is expected to fail.
