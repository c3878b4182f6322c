# A host that returned served a revoked certificate

Found by the tester `access`, a model. Cases: `revoked-certificate-works-on-returning-host`, `revoked-client-pays-as-host-starts`,
`known-k27-cut-off-host-answers-revoked-reads`.

## How it showed
A host was frozen during `keel cert revoke`. When it woke it paid for the revoked client and ran the revoked operator's delete. About one start in
thirty did the same. A host that started cut off gave a revoked operator its audit files.

## Cause
Having caught up was a flag that was set once in a life. And a revocation only shut sockets down, so a request that was already in a socket's buffer
was still read.

## Fix
Having caught up now lasts for 3 s from the question that was answered, by the lease store or by a host on another rack, and the command waits that
out if any host is silent. The gate checks every request's certificate against the list.
Hosts that all stall while the store is down would wait for each other for ever. So one that is behind still answers an exchange, and says so, and
such an answer counts once nothing better has come for half a second. Hosts on two racks that are cut off together go on trusting each other: they
cannot tell that from an outage of the store, through which VMs must serve. The command tells them directly if it reaches them.
A host that is behind refuses operators' reads too. The first operator and hosts are excepted, since a lone survivor must be exportable, and those
keys open etcd anyway.

That trust between two hosts was itself a bug, and [a majority has replaced it](../failover/two-cut-off-hosts-vouched-for-each-other.md).

## Cost
One mutex for each request. `cert revoke` takes 3 s more when a host is silent. After a stall of over 2 s, requests wait for one round trip. A host
that reaches neither the store nor another rack answers 503.

## Test
`test_a_host_that_missed_a_revocation_does_nothing_for_it_as_it_returns` and the two after it, in tests/test_revocation.py.
