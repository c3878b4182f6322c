# Hosts that were given up called another VM

Found by a tester (a model). Case: `given-up-hosts-return-and-pay-at-another-vm`.

**How it showed.** A recovered VM booked its batch at a ledger VM. The hosts that had been given up returned, and the ledger booked their calls too.

**Cause.** A bank refuses an earlier generation's swaps, but an inbox took any number that was new to it.

**Fix.** A VM records the latest generation of each caller, and refuses new calls that an earlier one sends. It also goes by the caller's record, if its host
has a later one.

**Cost, and what is left.** A few bytes of state for each calling VM. A callee whose primary runs 0.5.0 does not fence.

**Tests.** `CallingVm.NoNewCallOfAnEarlierGenerationIsTaken`.
