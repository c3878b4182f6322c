# A revocation trusted a silent older host

The tester `revoke`, a model, found it with `test_old_silent_host`.

**How it showed.** A host of 0.3.0 was cut off. `keel cert revoke` exited with 0, and the revoked client's payment to that host was made as the cut healed.

**Cause.** The command counted on a lone silent host to distrust its list after 3 s, which 0.3.0 never does.

**Fix.** It exits with 5 unless the silent host's record shows that it is upgraded. The old host still accepts the certificate, which no change here can prevent.

**Test.** `test_a_revocation_does_not_succeed_beside_a_silent_older_host` in tests/upgrade/test_older_hosts.py.
