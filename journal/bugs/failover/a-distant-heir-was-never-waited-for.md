# A hand-over to a distant host was always taken back

Found by the tester `audit`, a model. Case: `a-vm-still-bounces-off-the-host-that-reaches-the-bank`.

**How it showed.** Only one host reached the bank, and it was 220 ms from the others. The VM changed hands 13 times in 35 s, and never paid.

**Cause.** The old holder took the VM back if no fence had come 400 ms after its `Handover`, which is less than that round trip.
At 300 ms there was a second: the heir let go for its slow links as soon as it had resumed, since it had not asked in its takeover who reaches the bank.

**Fix.** It adds the round trip that its heartbeats had measured. A takeover on doubtful links asks about outlets too, and lets go only to a backup that reaches all that it does.

**Cost.** A distant heir that dies is waited for that much longer.

**Test.** `Sickness.ADistantHostThatAloneReachesTheBankGetsTheVm`.
