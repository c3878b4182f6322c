# A job whose stream never ended counted as finished

Found by a tester (a model).

**How it showed.** The link lost packets for 3 s as a job closed and exited. The bank books at the end of the stream, and never saw that. The job had exit 0 and owed nothing.

**Cause.** The drain gave a FIN one second, and only lost bytes were reported.

**Fix.** A FIN after bytes gets the same 30 s, and is reported if it is never acknowledged. A peer that has closed or aborted its own socket waits for none, so that is no loss.

**Test.** `Outside.TheEndOfAStreamIsWaitedForAndReportedLikeItsBytes`, and `Ending.AndOfAFinAfterBytesThatThePeerMayStillWaitFor`.

**Cost.** A connection that has sent data to a peer that has since vanished delays the program's end by 30 s, and makes it unclean.
