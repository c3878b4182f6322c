# A job whose stream never ended counted as finished

Found by a tester (a model).

**How it showed.** The link lost packets for 3 s as a job closed and exited. The bank books at the end of the stream, and never saw that. The job had exit 0 and owed nothing.

**Cause.** The drain gave a FIN one second, and only lost bytes were reported.

**Fix.** A FIN after bytes gets the same 30 s, and is reported if it is never acknowledged. A peer that has closed or aborted its own socket waits for none, so that is no loss.

**Test.** `Outside.TheEndOfAStreamIsWaitedForAndReportedLikeItsBytes`, and `Ending.AndOfAFinAfterBytesThatThePeerMayStillWaitFor`.

**A hole in that fix.** Keel's own resets had the ACK flag too, so a FIN was not counted if its tunnel was stopped or its rule removed just then. Those resets are now bare.
`test_a_job_whose_tunnel_is_stopped_before_its_streams_end_is_not_finished` and `NetworkDevice.AResetAfterTheGuestsFinDoesNotPassForThePeersOwn` show it.

**Still open.** If a tunnel's own socket fails with only the FIN on its way, the relay cannot tell the guest whether that was the peer's doing. A firewall's reset there, or a quarter of an hour of silence, is not counted.
`test_a_job_whose_end_a_firewall_refuses_beyond_its_tunnel_is_not_finished` shows it.

**Cost.** A connection that has sent data to a peer that has since vanished delays the program's end by 30 s, and makes it unclean.
