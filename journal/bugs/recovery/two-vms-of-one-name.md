# After a restore, two VMs ran under one name

Found by the tester `core`, a model. Case: `k5-two-vms-of-one-name-after-restore`.

## How it showed
A VM was created, its three hosts froze, and the store was put back to before. The other hosts saw nothing wrong and created the name again. The
rebuild kept one, and the other's confirmed state was gone.

## Cause
A host notices an old store by its own record, which it rewrites when it has news. Only a VM's own hosts had news of its creation.

## Fix
The creator tells up to eight other hosts, which rewrite their records too. Any of them then breaks the seal at its next check. Refusing creations
while two racks have silent hosts would have closed the second that remains, and stopped creations in most large clusters. Sending them the record
would have made a rebuild trust an old goal.

## Cost
Up to eight more writes to the lease store for a creation, and at most two a second from any host.

## Test
`Restored.OtherHostsNoticeThatACreationIsForgottenWhileItsOwnAreAway` in tools/sim/scenarios/recovery_test.cc.
