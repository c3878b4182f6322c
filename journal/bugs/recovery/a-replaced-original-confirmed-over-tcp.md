# A replaced original went on confirming over TCP

Found by a tester (a model).

**How it showed.** After `accept --replace`, a ledger refused requests at its inbox, but confirmed an entry at its TCP port. The entry was not in the copy, and went with the original.

**Cause.** Only the inbox asked whether the VM had been replaced. The network knew imports, drills and its own hold.

**Fix.** `Tenure::replaced_by` is the one answer, from the record or else the state. The inbox refuses by it, admission gives the guest no request that was already waiting, and the network withholds the VM's rules, which resets its connections. The status says so.
`accept --replace` now also asks the original's holder whether it has heard, and fails if that answers and is still open.

**Cost, and what is left.** A holder that did not answer was at first [not waited for](a-cut-off-original-confirmed-after-its-replacement.md). An original with TCP rules on a host of 0.7.0 must be stopped first.

**Test.** `test_a_replaced_original_confirms_nothing_over_tcp`.
