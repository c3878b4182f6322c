# A payment that an abort had cancelled arrived later

Found by a tester (a model), in the fix for [a close that dropped its last write](a-close-dropped-what-was-just-written.md). No release had it.

**How it showed.** The path to the bank dropped packets for 7 s. The program gave up, closed with `SO_LINGER` at 0, dialled again, heard that the bank had no payment, and paid. The first payment came 3 s later.

**Cause.** An aborted connection went on repeating its bytes, with back-off, for all its tries.

**Fix.** An abort drops at once what had timed out, or had met a shut window. Other bytes are sent, but no timer repeats them: only a failover does, or the peer's own report of a hole. It waits 3 s for their ACK.
To reset at the first timeout would have been simpler, but a slow commit or a failover outlasts that, and would drop the last write again.

**Test.** `Ending.ButNoTimerRepeatsWhatAnAbortHasCancelled`.

**Cost.** As on Linux, a last write that the network loses before an abort stays lost. It is reported.
