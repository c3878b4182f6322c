# A hand-over that waited for etcd prevented the void of a mark

Found by the tester `audit`, a model. Case: `an-open-claim-prevents-the-void`.

**How it showed.** A backup was marked out, etcd went down, and the primary lacked the bank for 8 s. The backup returned, the other died, and the VM paused with two good replicas.

**Cause.** A mark was voided only after a swap to remove it had gone unanswered. No such swap is sent while a claim for an heir is open, and a claim stays open for the whole outage.

**Fix.** While a claim is open, the holder voids the mark once the member has voted for 300 ms. A void is stored by the replicas, so it needs no swap. An heir learns of it as any takeover does.

**Cost.** None beyond that of any void.

**What is left.** See [a mark of unknown fate](a-mark-of-unknown-fate-kept-a-member-out.md).

**Test.** `VoidMark.AHandOverThatWaitsForTheLeaseStoreDoesNotPreventIt`.
