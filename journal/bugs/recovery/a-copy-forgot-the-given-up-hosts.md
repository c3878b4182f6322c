# A copy forgot the hosts that its original had given up

**Found by** a tester (a model).

**How it showed.** A VM was recovered by force beside two cut-off hosts, and then halted or was deleted. Its copy went free with `--calls`, and paid
every order that those hosts paid.

**Cause.** The review took the word of the original's present hosts that it had ended.

**Fix.** If the original may have been recovered by force, the review also looks for given-up hosts. While those may run it, it has not ended, and
what its holder says of its outlets and calls does not count.

**Cost.** Once the original's name has been reused, no record says whether it was recovered. Any two silent hosts then hold a copy that could make
calls, until they are back or declared lost.

**Test.** `test_a_recovered_vms_copy_waits_for_the_hosts_that_were_given_up` in tests/test_recovered_lines.py.
