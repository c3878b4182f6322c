# A mark of unknown fate kept a member from counting

**Found by** a developer (a model), by reading.

**How it showed.** A backup was away, and etcd stopped just as the holder sent the swap that marks it out. The backup returned, the other died, and the VM paused beside two good replicas.

**Cause.** The swap could still land, so the holder did not count the member. It could [void a mark](a-marked-member-could-not-count-without-etcd.md) only if its record had one, and only while it was trying to remove that.

**Fix.** A void now covers the mark of a swap that may yet land, and is kept until that swap is decided. It is also made while the replacement of the marked member is undecided.

**Why it is safe.** The member counts only once both others have stored the void. A claim is a swap of the same record, so a claimant's record either has the mark or never will.
If it has, the claimant hears from a sound one of the pair. That one stored the void before its promise, or never will, and then the member never counted.

**A try that was wrong.** The first version also voided the mark of a *stand-in* whose seating was undecided. That swap raises the roster, and a replica drops its void when a claimant tells it of a later roster.
The claimant would have relied on the mark. So the VM still pauses if etcd stops during that one change and the other backup then dies.
To close that, replicas would have to keep a void across rosters, which released hosts do not.

**Cost.** That of any void.

**Tests.** `Sickness.AMemberCountsAgainThoughTheFateOfItsMarkIsUnknown`, and `UnknownMark`, in which the mark lands late and the member's disk goes back.
