# A rebuild seated a lost log

Found by a tester (a model). Case: `rebuild-seats-a-lost-log-and-pauses-for-good`. The votes are fixed. A pause stays, and must.

**How it showed.** After a rebuild a VM with two sound replicas stayed paused.

**Cause.** The two freshest replicas got the votes, damaged or not.

**Fix.** If a majority of the members are whole and not suspect, whole replicas get the votes.

Otherwise, if a member is damaged and all three are found, they keep their seats. The VM is then as it would be with no rebuild. It resumes if the damaged log's end
can be read, or once that disk is emptied or declared lost, and the plan of `vm recover` no longer calls a sound replica lost.

**A mistake in the first fix.** A host that restarts beside a lost lease store begins no life, and so had not yet marked its replicas suspect. The rebuild took them for trusted,
and passed over the longest log after a power cut, which could undo commits. The case passed for that reason, unnoticed, since its test is allowed to. Such replicas now count as suspect.

**Why the case must still pause.** All three lost power, and A's destroyed log shows that it had checkpoint n + 1, while B and C have n. Two histories leave those bytes:

1. Only A stored n + 1.
2. A and B stored it, and its reply left. B's disk then lost that write.

No disk records a commit before its output leaves, so a rule that resumes the first also undoes a reply in the second. The promises say that such a VM stays paused.

**Cost.** Such a VM needs all three hosts to answer after the rebuild, not two.

**Tests.** `RebuildPlan.ADamagedLongestLogLosesItsVoteOnlyToATrustedMajority` and `test_a_rebuild_leaves_both_sound_replicas_their_votes`.
`test_a_vm_with_two_sound_replicas_resumes_after_a_rebuild` is expected to fail.
