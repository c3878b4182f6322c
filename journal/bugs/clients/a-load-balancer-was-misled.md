# A load balancer was misled

Found by a tester (a model). Cases: `haproxy-keeps-a-host-that-is-cut-from-all-others` and `haproxy-cuts-payments-at-a-planned-stop`.

**How it showed.** A host that reached only the lease store stayed in use. At a planned stop, HAProxy cut off payments that the host was finishing. Reading also
showed that a client could strip `Host` and `X-Forwarded-For`, by naming them in `Connection`.

**Cause.** The lease store's answer alone counted as being in touch. A stopping host failed its check just as a frozen one does.

**Fix.** A host is ready only if hosts of other racks answer. `/readyz?stopping=404` lets HAProxy drain a stopping host. Those headers always pass.

**Cost, and what is left.** Each gateway asks up to six hosts a second. An existing haproxy.cfg needs the example's two lines.

**Tests.** `tests/test_gateway_balancers.py`.
