# A paused primary gave way to a backup that could not take over

Found by its developers, who are models.

## How it showed
`test_a_primary_without_a_majority_pauses_says_why_and_resumes[kill]` failed now and then. Both backups had died and one returned. The primary deposed
itself for its slow links, and the VM stayed paused, since a takeover cannot rest on a suspect. It came with the timing of links, and was in no
release.

## Cause
The primary believed what that backup had said of the other before both died, and took its new life for the one that had promised.

## Fix
The heir must have promised in its present life, and the other backup must have been heard within 1.5 s.
A simulator seed then showed the same mistake within the 1.5 s, with an heir whose disk had been emptied. The third member needed the old holder's word, which it withheld for 3 s.
A holder that has let go now says so at once.

## Test
That test.
