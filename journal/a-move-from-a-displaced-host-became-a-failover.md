# A move from a displaced host to its stand-in became a failover

Found by its developers, who are models.

## How it showed
With stand-ins on, a test moved a VM to a backup that had just returned, while its stand-in still had the seat, and at once to that stand-in. The
second move failed with exit 3, and the VM resumed on a third host after 1.6 s. Nothing was lost.

## Cause
The claim for the stand-in keeps it for good, so the new record has no part for the holder, which stops at once instead of handing over.

## Fix
None yet. The holder should finish a hand-over that it has claimed, and must then not take the VM back.

## Test
`test_a_vm_moves_from_a_returned_backup_to_its_stand_in` in tests/test_stand_ins.py is expected to fail. It is a race.
