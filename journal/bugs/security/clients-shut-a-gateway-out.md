# Clients shut a gateway out

Found by a tester (a model). Cases: `an-inbox-client-takes-a-gateways-name` and `retired-names-shut-the-gateway-out`.

**How it showed.** One inbox request under a gateway's name made that host refuse the VM's callers. So did the floor that many owners' retired names leave to
all.

**Cause.** A gateway was an ordinary client. That floor also lay above every number of a calling VM.

**Fix.** From level 8 a gateway's names have a colon, which no client's may. They are never retired, and inherit no floor. Calling VMs inherit floors only from
each other.

**Cost, and what is left.** A VM keeps a few names for each life of each host that has served it.

**Tests.** `test_no_client_can_take_a_gateways_name` and `ShortLivedNames.GoOnWorkingWithACertificateEach`.
