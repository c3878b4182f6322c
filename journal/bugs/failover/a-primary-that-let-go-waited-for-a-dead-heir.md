# A primary that had let go held up the failover from its dead heir

Found by the independent check, in CI.

## How it showed
In `live_host_declared_lost`, a VM answered nothing for 3.03 s after the partition had healed. A loop of that fault showed it once in about 100 rounds.

## Cause
The VM's primary had been cut from both backups. As the links came back, they still seemed slow, so it let go and invited the backups to claim.
The one that had been declared lost won the claim, learnt of the declaration, and exited before it had fenced anybody.

A holder that has let go holds back its own claim for 3 s. It agreed to others' claims meanwhile, but only while the record still named it.
Once the record named the dead heir, it told the other backup that the holder was alive, until the 3 s were over.

## Fix
It agrees until its replica has promised a later generation.

A backup that was not invited could also wait twice: for the old lease, and then for a second for the heir to which it had lost its claim.
A host that loses a claim now reads the winner's life, and does not wait for one that has been declared lost.

The primary may still let go needlessly as a partition heals. That costs one takeover.

## Cost
One read of etcd after a lost claim, shared by all that a host loses at once.

## Test
`BadLuck.TheOnlyHeirClaimsAndDies` and `BadLuck.TheOnlyHeirHasBeenDeclaredLost`.
