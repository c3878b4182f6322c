# A listing skipped files that were being replaced

**Found by** a tester (a model), in the case `a-listing-skips-files-that-are-being-saved`: a total counted 2,900 accounts of 3,000.

**Cause.** `rename` removed the old entry and added a new one in the first room that it found, which a listing might have passed.

**Fix.** It points the old entry at the new file, as Linux's ext4 does.

**Cost.** None.

**Test.** `AsOnLinux.AListingHasEachFileThatIsReplacedOnce`.
