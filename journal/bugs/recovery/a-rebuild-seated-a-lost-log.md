# A rebuild seated a lost log

Found by a tester (a model). Case: `rebuild-seats-a-lost-log-and-pauses-for-good`. **Open in part.**

**How it showed.** After a rebuild a VM with two sound replicas stayed paused.

**Cause.** The two freshest replicas got the votes, damaged or not.

**Fix.** If a majority of the members are whole and not suspect, whole replicas get the votes.

**What is left.** After a power cut, as in the case, all are suspect. To pass over the longest log would then [risk commits](../storage/a-destroyed-log-vouched-for-a-suspect.md), so the VM waits for `vm recover`.
Its plan still says that the third, sound replica was lost.

**Tests.** `RebuildPlan.ADamagedLongestLogLosesItsVoteOnlyToATrustedMajority`. `test_a_vm_with_two_sound_replicas_resumes_after_a_rebuild` is expected to fail.
