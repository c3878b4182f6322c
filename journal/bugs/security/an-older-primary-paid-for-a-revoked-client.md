# An older primary paid for a revoked client

Found by the tester `clients`, a model. Case: `revoked-payment-runs-on-an-old-primary`.

**How it showed.** An upgraded host was cut off, and took a payment within its 3 s of trust. `cert revoke` exited with 0. The cut healed, and a primary of 0.3.0 made the payment.

**Cause.** Only an upgraded primary checks the sender of what is passed on. The command asked only whether the silent host was upgraded.

**Fix.** Beside a silent host, it exits with 5 unless every host is upgraded. The older primary cannot be mended.

**Test.** `test_a_revocation_does_not_succeed_beside_a_silent_older_host`, as `primary`.
