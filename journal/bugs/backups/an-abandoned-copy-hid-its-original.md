# An abandoned copy hid its living original's backups

Found by a tester (a model).

**How it showed.** A cluster lost power, and was restored elsewhere. It came back and served on, and the new one was switched off. A later restore took the dead copy, with none of the 20 later payments.

**Cause.** Of two living namesakes, the one that had begun later always had the name. [That was on purpose](a-name-meant-the-wrong-vm.md), for an old cluster whose return is unwanted.

**Fix.** The copy has the name only while its last object is no older than the original's. Otherwise the name is `ambiguous`. The store cannot tell which cluster was in use, so the original is not chosen either.

**Cost, and what is left.** After an unwanted return, a name is ambiguous until its copy writes again, which `keel backup base` brings about. This goes by the clocks of two clusters.

**Test.** `Namesakes.LeaveADoubtWhileTheOldClusterHasOutlastedTheNew`. It replaces `KeepTheirOrderWhenTheOldClusterComesBack`, which pinned the wrong answer, and keeps that order for a copy that goes on.
