# A log with lost frames shows no length

**Found by** a tester (a model). Cases: its test.

**How it showed.** One disk went back, five blocks at the end of a second's log were zeroed, and the third was behind. The VM resumed without five
confirmed commits.

**Cause.** A takeover pauses if a destroyed log was longer than the others. But the store recorded only the length that it could still read, although
it knew that an acknowledged frame was missing.

**Fix.** A start that finds damage to the whole disk marks each replica's end as unknown, until it is whole again. So is a replica that it has to make anew
for a VM whose member it was, since the damage may have taken all trace of the old one. A takeover, a rebuild and `vm recover` treat such a log as the longest.

**Cost.** If a power cut leaves one disk with such damage, all VMs with a member there and another that is suspect wait for an operator. Before, they resumed.
Two trusted members go on as they did.

**What it missed.** [A restart or a rebuild forgot the doubt](doubt-about-lost-roots-was-forgotten.md) about a replica that had left no trace.

**Test.** `test_an_old_disk_and_a_few_bad_blocks_undo_no_commit`.
