# `keel connect` died at a failover if its output was closed

Found by a tester (a model).

**How it showed.** A script read the first line and closed the pipe. The command died of `SIGPIPE` as it changed host.

**Cause.** It printed a notice from the relays' thread.

**Fix.** It ignores `SIGPIPE`, and drops a line that a closed or full pipe cannot take.

**Test.** `test_a_tunnel_whose_output_is_closed_outlives_its_host`.

**Cost.** None.
