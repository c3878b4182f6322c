# Rebalancing and drains fed VMs to a host that could not reach the bank

Found by the tester `core`, a model. Cases: `rebalancer-feeds-host-cut-from-bank`, `drain-bounces-off-host-cut-from-bank`.

**How it showed.** The host handed each VM back, so it always had the fewest primaries and was given the next. Those VMs were silent most of the time.

**Cause.** A host learnt that it lacked an outlet only by running a VM, and never reported it.

**Fix.** Each host pings its outlets every second, and reports how long each has not answered. Drains, rebalancing and moves that name no host pass over a host that lacks an outlet
which the VM uses and its holder reaches. New primaries go to such a host last. A service that is down for all changes no choice.

**Cost.** A ping a second from each host to each outlet. A drain whose only heir lacks the outlet waits, and says so.

**Tests.** `SicknessUnderControl.ADrainPassesOverAHostCutFromTheBank`, `test_a_drain_hands_nothing_to_a_host_that_cannot_reach_the_bank`.
