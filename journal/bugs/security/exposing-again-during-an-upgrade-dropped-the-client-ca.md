# Exposing again during an upgrade dropped the client CA

**Found by** a tester (a model). Cases: `exposing-again-below-level-8-drops-the-client-ca`.

**How it showed.** Below level 8, `vm unexpose` and then `vm expose` let in callers without a certificate.

**Cause.** For the sake of older hosts the command spells out the settings that stay. An unexposed hostname is not listed, so it spelled out the
defaults.

**Fix.** For such a hostname it sends only the default that has changed. A host of 0.5.0 still resets the others.

**Cost.** None.

**Test.** tests/upgrade/test_old_keys.py.
