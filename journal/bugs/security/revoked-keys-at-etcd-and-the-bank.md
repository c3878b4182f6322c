# A revoked host's key worked at etcd and the bank

Found by the tester `access`, a model. Case: `known-k12-revoked-keys-work-at-etcd-and-bank`.

## How it showed
It deleted a VM's record, and fenced its stream.

## Cause
Only Keel's hosts heeded a revocation.

## Fix
etcd's own means do not fit, by its source (3.4, `pkg/transport/listener_tls.go` and `auth/store.go`). Its revocation list goes by serial number, which
nobody has for a holder's earlier certificates, and is read only at a handshake, so a thief keeps an open connection. Its users go by the common name, so it
cannot tell a stolen certificate from its replacement, and an emptied store has no users. So etcd now listens on a private socket, and `keeld etcd-gate` has
the client port. It checks certificates as a host does, and reads the list from its own member. After a start or a freeze it holds hosts' bytes until it has read it.

Hosts post the list to each bank that trusts the cluster's authority. The gate and the bank both keep it in a file.

Two mistakes on the way: etcd does not remove the socket that a killed etcd left, and a file in a relative folder had no parent to sync, so the bank forgot
the list at a restart.

What is left: see [the peer ports](a-members-revoked-key-worked-at-the-peer-ports.md). A member that was cut off from the others, or a bank that was down, takes a revoked key for the
fraction of a second before it hears. The gate lets hosts through to a member with no quorum, since they must be able to hear that from it.

## Cost
One more process on each member, one more local hop for each request, and four reads a second. Revoking an operator or a server takes 3 s.

## Test
`test_etcd_and_the_bank_refuse_a_revoked_hosts_key` in tests/test_revocation.py, and `test_a_bank_that_fails_to_take_a_revocation_is_told_again_soon` in tests/test_outlet.py.
