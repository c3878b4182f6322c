# A repair's copy outvoted the sound audit file

**How it showed.** In a file from before lines had sums, one letter changed on one host. A repair copied that file, and `keel audit` then showed the changed line and blamed the sound copy.

**Cause.** It took a vote, and a repair's copy is no second witness.

**Fix.** There is no vote. A line that has one sound version is shown. If it has several, the command shows each with its hosts, blames none, and fails.

**Cost.** In such a file, one changed letter now fails the command even if two independent copies agree. Nothing records that they are independent.

**Tests.** `AnyBadBitIsOutvotedOrElseReported` demanded the vote. Two tests replace it: with sums, one sound copy beats two bad ones, and without, no bad bit passes and the sound copy is never blamed.
`test_a_repair_does_not_let_a_changed_letter_outvote_the_sound_copy` expected the sound line alone, which nothing can know. It now expects both versions, a failure and no blame.
