# A gate whose own certificate was revoked learnt no more

Found by the tester `gates`, a model. Case: `a-gate-whose-own-key-is-revoked-learns-no-more`.

## How it showed
A host that was revoked afterwards wrote to etcd through that member.

## Cause
The gate read the list through itself, with the member's certificate, and took the refusal for a lost quorum.

## Fix
It reads over etcd's private socket. The tester also read that hosts took a bank's 5xx for being told; they now try again, which has no test.

## Cost
None.

## Test
`test_a_gate_whose_own_certificate_is_revoked_learns_of_later_revocations` in tests/test_revocation.py.
