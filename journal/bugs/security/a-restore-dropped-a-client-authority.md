# A restore to an earlier time dropped a hostname's client authority

Found by a tester (a model).

**How it showed.** A hostname got `--client-ca`, and its VM was restored from before that. A caller with no certificate was paid.

**Cause.** The restore sent all of the instant's settings, with an empty authority, which overrode what the hostname would have inherited.

**Fix.** The restore takes the authority, and adds the credential headers, of the VM's newest object. The authority in the cluster's own record counts only if the backups have none.
The first fix let that record win always, and a tester (a model) showed that a standby's can be far older. Where the two differ, the restore now says so.

**Cost, and what is left.** TCP rules are still the instant's, since the earlier program may need them. So is the list of hostnames.

**Test.** `test_a_restore_to_an_earlier_time_keeps_a_later_client_authority` and the test after it.
