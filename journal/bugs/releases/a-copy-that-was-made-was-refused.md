# A copy that had been made was refused

Found by a tester (a model).

**How it showed.** A repeated `keel vm cp --request` with new times got "no room", although the guest had the batch.

**Cause.** The kernel checked the room and the target first, and saw the request's name only after the last file.

**Fix.** The name comes first, so a repeat is no longer staged either.

**Cost.** None.

**Test.** `CopyTest.ARepeatWithOtherTimesNeedsNeitherRoomNorItsTarget`.
