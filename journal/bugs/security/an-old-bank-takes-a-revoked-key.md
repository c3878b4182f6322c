# An old bank takes a revoked key

Found by the tester `runbook`, a model, by reading.

**How it showed.** `keel cert revoke` exited with 0 beside a bank of 0.3.0, which went on taking the key.

**Cause.** Hosts take its 404 for an answer, since a service need not have that route, and the command asked only about the gates of etcd.

**Fix.** Hosts now also try the route for the command, which exits with 5 and names the bank. An old `keel-bank` is told from another service by the words of its refusal, which every release has.

**Cost.** One more call from each host to each bank. An old bank that is down is not named.

**Test.** `tests/upgrade/test_old_bank.py`.
