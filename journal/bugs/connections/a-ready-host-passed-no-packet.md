# A ready host passed no packet

Found by two testers (models).

**How it showed.** The manual says to route the prefix to a host whose `/readyz` passes. That passed on a host whose TUN device was deleted, and on one that was cut off. Every connection by address stalled for the whole cut.

**Cause.** The check knew only whether the host votes.

**Fix.** On a host with a TUN device it also needs that device, and word from other hosts within 3.5 s: from half of the six that it asks, or from one of them and the lease store.

The metric `keel_ready` stays as it was, or a missing device would page as a cluster that is down.

**Test.** `test_a_host_that_can_pass_no_packet_is_not_ready`. The test of the device's alert waited for `/readyz` on hosts without one, and now waits for `/healthz`.

**Cost.** Such a host asks up to six others once a second while it is checked, and takes 0.5 s to answer if one of them is down.
