# Hosts dropped what came before an abort

Found by a tester (a model), in the fix for [an aborted payment that arrived later](an-aborted-payment-arrived-later.md). No release had it in this form.

**How it showed.** A worker wrote one payment to each of 150 connections, and closed each with the bank's greeting unread. When both backups froze for 1.5 s, up to 37 never arrived. When the next hop was killed or stopped, up to 26 did not. No network had lost anything.

**Cause.** The network device dropped packets in several places, and counted on TCP to repeat them. No timer does so after an abort.

**Fix.** The device no longer counts on a timer.

| It dropped packets | Now |
|---|---|
| That committed while it had no lease | They wait, in order. If the lease returns, there has been no later holder. A word to resume would not do: the wait looks like a timeout to the guest, whose abort then forgets the bytes |
| Into an edge that had died | It notes the hosts by which packets have left. When one falls silent or restarts, the guest is told to resume |
| For want of room | The guest is told to resume once half of the room is free |

To send an edge's packets again from the primary's memory was rejected: that would also deliver bytes which the program has since cancelled, after its next payment.

**What is left.** A queue that overflows between hosts or at the TUN device, and a VM that is over its ration, lose packets as a congested network does. So does a dead edge if the program waits for a timeout and then aborts, within the 0.7 s before that is noticed. The guest's kernel counts those as lost.

**Cost.** Each of a VM's connections repeats what is unacknowledged when one of its edges goes.

**Tests.** `test_what_came_before_an_abort_outlasts_a_fault_among_the_hosts`, `NetworkDevice.WhatHasCommittedLeavesInOrderWhenTheLeaseReturns` and `NetworkDevice.TheGuestRepeatsWhatLeftByAnEdgeThatHasGoneOrRestarted`.
