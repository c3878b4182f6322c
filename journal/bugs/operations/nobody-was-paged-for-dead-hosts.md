# Nobody was paged when all of a VM's hosts were down

Found by the tester `assumptions`, a model: `no-page-when-all-hosts-of-a-vm-are-down`.

**How it showed.** Prometheus raised only the ticket `KeelHostDown`, even with the whole cluster off.

**Cause.** Each host counts only its own VMs, and a dead target has no series for a rule to test.

**Fix.** The controller counts VMs that should run and none of whose hosts answers, for `KeelVmHostsDown`. `KeelClusterDown` fires when no host is ready.

**Cost.** One pass over the records in each round of the controller.

**Test.** `test_the_alert_fires_on_the_real_fault` in tests/test_alerts.py, for both rules.
