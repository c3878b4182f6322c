# A waiting restart kept every attempt

**Found by** a tester (a model).

**How it showed.** A restart waited for an acknowledgement of its owed list. A client repeated 300 requests every 2 s, and closed each old connection.
Within 30 s those filled its certificate's share of the host's API, and its requests to other VMs got 429 until the restart ended. The gateway also held a request beyond its two minutes.

**Cause.** A call's 15 s counted from the end of a restart, and a restart can wait for ever. Nothing asked whether anybody still waited for the call.

**Fix.** A restart prolongs only a call that is awaited. The first host asks whether its caller has left, and the primary's host goes by the first host's reminders.
The gateway counts as having left after its two minutes. Such a call ends as any other that has no reply in time: its outcome is unknown, and a repeat is safe.

**Cost.** If no reminder crosses a link for 5 s during a long restart, the caller gets that answer too, and must repeat its request.

**Tests.** `WaitingRestart` in the simulator, and `CourierTest.GivesUpATryThatARestartHoldsForTooLong`.
