# A suspended host's clock made an expired key look young

Found by a tester (a model), with `a-suspended-hosts-clock-resends-an-expired-key`.

**How it showed.** A backup woke after the bank had forgotten a key, and the resend paid again.

**Cause.** `CLOCK_MONOTONIC` stands still while a machine is suspended, and the clock that showed the least age was believed.

**Fix.** Readings include the time suspended, from `CLOCK_BOOTTIME`. Of the readings that were fresh in the anchor, the one that shows the most age counts, which also covers a machine that does not know that it slept.

**Tests.** `SuspendedHost.MakesNoKeyLookYoung`.
