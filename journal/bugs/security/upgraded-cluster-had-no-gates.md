# An upgraded cluster had no gates, and nothing said so

Found by the tester `gates`, a model. Case: `an-upgraded-cluster-has-no-gate`.

## How it showed
`cert revoke` exited with 0, and the revoked host's key still wrote to etcd.

## Cause
The runbook's upgrade touched neither the members nor the bank, and the command only waited.

## Fix
The runbook has the step. The command has the hosts ask each member for `/keel-gate`, which only a gate answers, and exits with 5 if one has none.
Left: it cannot ask a member that is down, and does not notice an older `keel-bank`.

## Cost
Revoking an operator or a server takes up to 2 s more while a member is silent.

## Test
`test_a_member_on_an_older_package_serves_and_is_named_until_it_has_its_gate` in tests/test_runbook.py.
