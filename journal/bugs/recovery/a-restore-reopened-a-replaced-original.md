# A restore reopened an original that had been replaced for good

Found by a tester (a model).

**How it showed.** In a cluster with no outlet for swaps, a restore and a bulk `accept` freed both a replaced original and its heir. A request that the heir had paid was paid again.

**Cause.** The note of the replacement is kept by the VM's id, so that no copy inherits it. The review knew of other copies only from banks of swaps and from the lease store, which was new.

**Fix.** The review counts that note of the original's as another copy that has been allowed to run. The backup of a replaced VM also says that it does not run, so `--start` leaves it stopped.

**Cost, and what is left.** To run it all the same takes `--beside-original`.

**Test.** `test_a_replaced_original_is_restored_stopped_and_held`.
