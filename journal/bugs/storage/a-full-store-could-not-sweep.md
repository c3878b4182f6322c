# A full store could not sweep

Found by the tester `store`, a model, with `a-store-that-fills-its-own-disk-never-recovers` and `a-restart-on-a-full-disk-forgets-the-kept-room`, and earlier with `deleted-vm-keeps-disk-full` and `full-disk-survives-restart`.

**How it showed.** A store that had filled its volume, or had restarted on a full one, wrote nothing more, and deleting VMs freed nothing.

| Cause | Fix |
|---|---|
| A start took segments that were set aside, or filled with zeros, for holes | It asks the file system for their data, and each new segment has one block written |
| A sweep gave up its moves on taking its last segment, and so freed none of those that it had nearly emptied | It does so only if others have taken the room of its plan, and votes leave it that room |
| A segment that the log was still filling kept its low count, so the next sweep moved far more than it had planned | Such a segment stays uncounted |
| A sweep that could gain nothing still took a segment | It moves the emptiest ones into that |
| With no segment left, no sweep could end | It borrows from the share that is left to other programs |
| `storage.log_mib` was nearly all of a small volume | It counts for at most half |

**Cost.** One more small write for each new segment. In a nearly full store a vote may wait for a sweep.

**Wrong guess.** I took the nearly empty segments for the whole cause. With only that fixed, the new test spun for ever, which showed the second cause. The case then still failed, which showed the third.

**What is left.** A store that an earlier release has left with no segment, on a volume with less than 4 MiB free, waits until the volume grows. On XFS a reflinked copy of `data` takes the reserve away.

**Tests.** `AStartOnAFullDiskFindsTheSegmentsThatWereKept`, `AStoreThatManySmallVmsHaveFilledRecoversAsTheyAreDeleted` and `ASmallVolumeGetsTheRoomOfADeletedVmBack`, in `StoreTest`.
