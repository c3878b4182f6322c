# `vm recover` gave up a replica that was being mended

Read out of the code by a fixer, a model, as what was left of [a damaged index](../storage/a-damaged-index-could-not-be-mended.md).

**How it showed.** In the simulator. One host was lost, one was stale, and the only one with the last commits had a bad page. The plan went on from the stale one. Mending reads every page, so on a large VM it leaves minutes for that mistake.

**Cause.** A replica's status did not tell damage that may yet be mended from half a copy.

**Fix.** It does, and the command is refused while such a replica is fresher than the one that it would choose. Once a page has been sought for a minute, the plan names the damaged replica's checkpoint among what it gives up.

**Cost.** One field, and up to a minute more of a pause when the page is nowhere. A host of 0.3.0 mends nothing and is not waited for.

**What is left.** [A sole survivor with a bad page](recover-waited-for-a-damaged-survivor.md) is not recovered: that page exists nowhere, and the guest could not run without it.

**Test.** `Damage.AForcedRecoveryWaitsForAFresherReplicaThatIsBeingMended`.
