# A timed-out start could land after a stop

The tester `record`, a model, saw it by reading. It has been shown in the simulator only.

**How it showed.** A change's write to the lease store was held up until it timed out. The contrary change found nothing to do, and succeeded. The first write then landed.

**Cause.** A change that changed nothing wrote nothing, so the record kept the revision that the late write compared.

**Fix.** An operator's start, stop, change of labels or cancelled move always writes.

**Cost.** One write for a repeat of such a command.

**Test.** `Fencing.AChangeThatTimedOutDoesNotLandAfterAContraryOneThatChangedNothing`.
