# A slow etcd kept a VM on a narrow link

**Found by** a developer (a model), in the simulator.

**How it showed.** etcd took up to 2 s over a call, and the primary's link fell to 64 KiB/s. The VM did not answer within the 5 s that the scenario allows.

**Cause.** There were two. A backup offered itself only if a test of the lease store had *begun* in the last half second, which a slower store can never meet.
And a claimant gave up after 1 s without progress, while it was still reading its members' lives from that store. The next claimant needed the store twice more, and gave up in turn.

**Fix.** Both waits now grow by what the store has just taken: a test holds from its answer until the next could have come, and a takeover's patience includes the time of its claim.
They decide only who tries, so no promise but the fifth rests on them.

**Cost.** Beside a slow store, a stuck claimant is replaced later by the time of one call, and a backup's word that the store works is older by as much.

**Test.** `LargeWrites.APrimaryLeavesANarrowLinkWhileTheLeaseStoreIsSlow`.
