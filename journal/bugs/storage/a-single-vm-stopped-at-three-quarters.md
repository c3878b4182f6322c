# A single VM stopped at three quarters of the volume

Found by a developer (a model), on the fake disk, while mending [a store full of patches](small-writes-filled-a-store-with-patches.md).

**How it showed.** One VM that only overwrote its pages went on while they took 72% of the volume, and stopped for good at 78%. The manual promised 80%.

**Cause.** A replica left an eighth of its own size free for the others. For one that has all the pages that is a tenth of the volume, which is about all that the reserves and the cheapest cleaning leave over.

**Fix.** It leaves a 32nd. That alone stopped the small VM of `AFullStoreStillCleansDeletesAndServesTheOthers`, since three segments are no more than the rounding of what a sweep owes. So it leaves eight segments if that is more, but never more than the old eighth.

**Test.** `SweepsInAFullStore.SlowTheLogAndNeverStopIt`, with 80% in one VM, stops for good without the fix.

**Cost.** Once a large VM has filled a store, the others have a quarter of the room to grow into that they had.
