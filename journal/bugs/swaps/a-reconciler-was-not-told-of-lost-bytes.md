# A reconciler was not told which connection had lost bytes

Found by a tester (a model).

**How it showed.** The operator's list named the connection. The successor got only `unlisted=1`, and acknowledged it.

**Cause.** The entry's text was not passed to the guest.

**Fix.** Its line has `tcp=TEXT`, and keeps `unlisted`, which programs already take as "check everything".

**Tests.** `Inherited.AnEntrySaysWhichConnectionItStandsFor` and `DebtsTest.ASuccessorIsToldWhatWasLostOnAConnection`.
