# An end that was lost beyond a tunnel counted as clean

Found by a developer (a model), by reading.

**How it showed.** A job closed its connection, and a firewall's reset met the FIN beyond the tunnel. The bank never saw the batch's end, and the job counted as finished. By address it did not.

**Cause.** The guest forgives a lost FIN if the reset has an ACK, which only a live socket sets. Linux gives the relay `ECONNRESET` for any reset, and the relay passed every failure of its socket on with an ACK, even a timeout.

**Fix.** The relay's resets are bare unless the peer is known to have aborted. To know that, it puts a socket filter in front of bare resets while its FIN is on its way, which needs no privilege.
A reset that comes through is the peer's. If Linux's count of dropped segments rises, the filter goes, and the repeated FIN brings the bare reset again.
A reset that came before the FIN left the relay is no loss, like one that comes before the close by address.

| Option | Why not |
|---|---|
| Always a bare reset | A bank that answers and then aborts, as some proxies do, would hold every job |
| A bare reset for any failure after the shutdown | Linux delays the ACK of a FIN, and ignores the ACK in a reset. So a bank that reads the end and then aborts would hold every job |
| Keep the filter for the connection's life | Nothing wakes the relay for a dropped segment, so every socket would have to be polled |

**What is left.** A reviewer (a model) noted that the program may have closed by then, while its FIN waits for a commit or for the tunnel. Linux does not tell the relay which kind such a reset was, and to count them all is the first option above.

**Cost.** Four more system calls at each connection's end. A bare reset that meets the FIN reaches the guest one retransmission later.

**Tests.** `test_a_job_whose_end_a_firewall_refuses_is_not_finished`, by both paths. Its first form let a quick FIN arrive before the firewall, and so could not be strict. `test_a_job_whose_bank_aborts_beyond_its_tunnel_is_finished` guards the ordinary cases.
