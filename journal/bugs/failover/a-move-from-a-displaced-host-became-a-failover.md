# A move from a displaced host to its stand-in became a failover

Found by its developers, who are models.

## How it showed
With stand-ins on, a test moved a VM to a backup that had just returned, while its stand-in still had the seat, and at once to that stand-in. The
second move failed with exit 3, and the VM resumed on a third host after 1.6 s. Nothing was lost.

## Cause
The claim for the stand-in keeps it for good, so the new record has no part for the holder, which stopped at once instead of handing over.

## Fix
A primary that still has its lease treats such a record as it does any later claim: it finishes its hand-over, or is refused by the replicas.
It does not take the VM back afterwards, since no heir fences a host that has no part.

## Cost
If that heir dies during the hand-over, the members fail over, which takes about a second longer than taking back.

## Test
`DisplacedPrimary.*`, and `test_a_vm_moves_from_a_returned_backup_to_its_stand_in`.
