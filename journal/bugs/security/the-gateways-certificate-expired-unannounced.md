# Nothing warned of the gateway's expiring certificate

**Found by** a tester (a model).

**How it showed.** With three days left on `gateway_certificate`, neither `keel doctor` nor an alert spoke.

**Cause.** Both looked only at the certificates of the cluster and its outlets.

**Fix.** `keel doctor` checks the file, and the host's metric counts the certificate that the gateway has loaded.

**Cost.** None.

**Test.** `test_the_gateways_certificate_is_watched_until_the_host_has_read_a_new_one`.
