# A VM that waited under a void mark named no host

Found by the tester `audit`, a model. Case: `a-void-mark-names-no-host`.

**How it showed.** A mark was void, its member died again, and the primary rebooted. The VM rightly waited, but said only "fencing a majority of replicas", and raised no alert.

**Cause.** Only the watchdog named awaited hosts. It goes by the record, whose mark made the others a quorum. The takeover learns of the void from the promises, and named nobody.

**Fix.** The takeover names its awaited hosts by the same rule, so the reason and `KeelVmAwaitsHost` are as with no mark. The state is still `starting`.

**Cost.** None.

**Test.** `VoidMark.ATakeoverThatItHoldsUpNamesTheHost`.
