# After going back to 0.3.0, etcd could not start

Found by the tester `gates`, a model. Case: `going-back-leaves-etcd-unable-to-start`.

## How it showed
After a power cut every member exited, and the VM stayed down.

## Cause
A member's new `run` needed `keeld etcd-gate`, which the older package lacks, and killed etcd when the gate failed.

## Fix
`run` starts etcd as 0.3.0 did if its `keeld` has no gate, and says so. Ordering the steps was not enough, since renewing certificates writes the new `run` too.

## Cost
Such a member accepts revoked keys, which `cert revoke` reports.

## Test
`test_a_member_on_an_older_package_serves_and_is_named_until_it_has_its_gate` in tests/test_runbook.py.
