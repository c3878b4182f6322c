# A damaged index could not be mended

Read out of the code by the tester `damage`, a model, as what was left of [one bad page](one-bad-page-disowned-a-replica.md).

**How it showed.** In the simulator. Two replicas each had a bad leaf and the third was down, so the VM was lost although every page survived.

**Cause.** The mender names a page by its sum, and the leaf held the sums.

**Fix.** It also sends its applied position and the shape of its log. A replica that is not half copied answers with each page as of some committed checkpoint that both logs have: it brings an older page
forward, and leaves out one whose sum is that of a later checkpoint. The asker applies its log over it, as after a copy. This also mends a page that the others have changed a little since.

**Cost.** Five fields in two messages.

**What is left.** A source whose log does not reach back or forward to the asker's. [The same leaf on both](one-leaf-was-lost-on-both-hosts.md) and [`vm recover`](../recovery/recover-gave-up-a-replica-that-was-being-mended.md) came later.

**Ruled out, by reading.** The mender asks nobody while its VM has no record. But such a replica does not vote either, and mending goes on once a rebuild has given it one.

**Test.** `Damage/DamagedLeaves`.
