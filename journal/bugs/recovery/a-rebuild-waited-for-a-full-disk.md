# A rebuild paused everything and waited for a full disk

Found by the tester `salvage`, a model. Case: `rebuild-stops-all-vms-beside-a-full-disk`.

## How it showed
With one host's volume full, `lease-store rebuild` paused every VM and then failed for ever with "no answer".

## Cause
A host holds still only once its writes have ended, and a checkpoint that waits for room never ends. The first survey did not ask that.

## Fix
A host with a write that is 3 s old says that it cannot hold still, so the rebuild refuses before it pauses anything, and names the disk.

## Test
`Restored.AWriteThatWaitsForRoomRefusesARebuildBeforeItPausesAnything`.
