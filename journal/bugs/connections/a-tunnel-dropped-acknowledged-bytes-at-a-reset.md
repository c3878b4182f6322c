# A tunnel dropped bytes that it had acknowledged, when its local peer reset

Found by a tester (a model).

**How it showed.** A client sent 5,000 payments, waited for their acknowledgement, and closed with a greeting unread. The guest read fewer in 24 of 50 tries.

**Cause.** The splice aborted at once when its socket broke, with bytes still in the socket and in its stack.

**Fix.** It reads the socket to its error, waits until the guest has acknowledged all, and then resets. If a `send` takes the error first, Linux shows the broken stream as ended, so the splice remembers that.

**Test.** `Tunnel.AllThatLinuxHasAcknowledgedReachesTheGuestBeforeItsPeersReset`, and `test_a_tunnel_passes_on_all_that_it_has_acknowledged_before_a_reset`.

**Cost.** A guest that is stuck in a write to such a peer, and reads nothing, gets its reset after 25 s and not at once.
