# A close dropped the payment that was just written

Found by a tester (a model).

**How it showed.** A worker wrote one payment and closed, with the bank's greeting unread. The bank got 20 of 20 from Linux, and none from the VM. `SO_LINGER` at 0 and unread TLS tickets did the same.

**Cause.** Linux sends within `write`. Keel sends at a flush some 200 µs later, and the abort dropped the buffer before that. Bytes that came after a plain close did the same.

**Fix.** An abort goes on delivering, and resets the peer once that has acknowledged all. The table of endings then showed that a `shutdown` just before such a close lost its FIN, which is now sent too. See [who owns an end](../../decisions/guests/who-owns-a-connections-end.md).

**Test.** `test_each_ending_delivers_what_was_written` compares twelve endings with Linux, by address and by tunnel, with and without a failover. `Ending.AnAbortResetsOnlyOnceThePeerHasWhatWasWrittenEvenAfterAFailover` and the two tests after it have the packets.

**Cost.** A reset comes one round trip later, or 3 s later to a peer that reads nothing. A running guest has the fix only once it is restarted.
