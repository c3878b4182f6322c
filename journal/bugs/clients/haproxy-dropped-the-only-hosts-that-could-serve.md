# HAProxy dropped the only hosts that could serve

Found by a tester (a model).

**How it showed.** The network split into two hosts on which a VM ran on, and two with the lease store. Payments passed at the first two, and none through HAProxy.

**Cause.** `/readyz` speaks of a host, and needs the lease store or most hosts. A running VM needs neither.

**Fix.** `/readyz?serves=HOSTNAME` asks the VM's primary, by the way that a request takes. The example's haproxy.cfg prefers the hosts that pass.

| Considered | Why not |
|---|---|
| Let `/readyz` pass without the lease store | The two hosts that cannot serve would still get half of the requests |
| Count only a fresh answer | Every failover would take all hosts out |
| 503 wherever the VM does not answer | While it is paused, HAProxy would cut the requests that gateways hold for it. After a 404 it leaves them |
| No second backend | New requests would then get HAProxy's 503, and not be held |

The first version gave 503 if the host began to stop while a check waited for the VM, and HAProxy then cut its payments. `test_haproxy_lets_a_stopping_host_finish_its_requests` showed that.

**Cost.** Each gateway asks a checked VM up to four times a second. An existing haproxy.cfg works as before, and needs the example's changes to gain this.

**Tests.** `tests/test_balancer_checks.py`.
