# By a tunnel, a job that paid a closed bank ended clean

Found by a tester (a model).

**How it showed.** The bank had closed an idle connection. A job wrote 100 payments there, and exited with 0. By address it was held, and by a tunnel it was finished.

**Cause.** The relay acknowledged bytes as it took them, and told nobody when it could not pass them on.

**Fix.** It acknowledges only what its local peer has acknowledged. See [who owns an end](../../decisions/guests/who-owns-a-connections-end.md).

**Test.** `test_a_job_that_pays_a_closed_bank_and_exits_at_once_is_not_finished`, `Tunnel.BytesForAPeerThatHasClosedAreNeverAcknowledged` and `Withholding.*`. Three tests of the tunnel waited for acknowledgements of bytes that no peer had. They now check that those do not come, and that all which is acknowledged arrives.

**Cost.** The guest's round trip includes the peer's, and the relay asks its socket once more for each exchange. A guest's first send buffer towards a tunnel is 1 MiB, up from 256 KiB.
