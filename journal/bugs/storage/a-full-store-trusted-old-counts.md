# A full store trusted old counts

**How it showed.** `OverwritingNeverStopsInAStoreThatIsFourFifthsFull` stopped for good once applies ran in another order.

**Cause.** A full store sweeps if its last counts promise a gain. Those miss the pages that have been overwritten since. Here more than a segment had been logged,
the counts promised nothing, and no more could be logged to call for new ones.

**Fix.** A full store sweeps once it has logged a segment since its last sweep.

**Test.** That test, which fails without the fix.
