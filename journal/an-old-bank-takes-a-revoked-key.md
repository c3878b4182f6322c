# An old bank takes a revoked key

Found by the tester `runbook`, a model, by reading.

Still open, and no fix was tried. `keel cert revoke` exits with 0 beside a bank of 0.3.0, which goes on taking the key. Hosts take its 404 for an answer, since a service need not have that route, and the command asks only about the gates of etcd.

Test, expected to fail: `tests/upgrade/test_old_bank.py`.
