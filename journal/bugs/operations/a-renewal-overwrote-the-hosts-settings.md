# A renewal overwrote the hosts' settings

**Found by** a tester (a model). Cases: `renewing-certificates-drops-the-banks-outlet`.

**How it showed.** An outlet had been added to each keeld.toml, as the manual allows. After the runbook's renewal of certificates, every payment
failed.

**Cause.** The block installed each server's whole folder as `keel init` had just written it. So did the replacement of the authority, and the change
of a lease store member's address.

**Fix.** The first two install only keys and certificates. The third changes only that address.

**Cost.** None.

**Test.** `test_renewing_certificates_keeps_the_hosts_own_settings` in tests/test_runbook.py.
