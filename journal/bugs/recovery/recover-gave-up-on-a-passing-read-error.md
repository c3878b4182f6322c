# `vm recover` gave up on a passing read error

The tester `revoke`, a model, found it. Its script is lost.

**How it showed.** The survivor had read errors just after the force. The command exited with 3 and said to import an export. Seconds later the replica had mended itself.

**Cause.** [The fix for an endless wait](recover-waited-for-a-damaged-survivor.md) took any damage for final.

**Fix.** The VM's reason calls the replica damaged only once it is beyond mending, the rule that the plan already had. Until then the command waits.
The refusal for a VM with no whole replica in reach also advised only an import. It now says first to start a host that has one.

**Cost.** Lasting damage is reported a minute later, and its test takes that much longer.

**Test.** The `passing` case of `test_a_sole_survivor_with_a_bad_page_is_refused_until_the_page_is_right` in tests/test_disks.py.
