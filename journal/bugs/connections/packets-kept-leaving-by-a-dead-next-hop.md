# Packets kept leaving by a next hop that had lost its uplink

Found by a tester (a model).

**How it showed.** The router changed to a sound host at once, and no payment came for 40 s.

**Cause.** A connection leaves where its last packet came in, and a bank that only answers sends none.

**Fix.** From its third unanswered repeat on, a segment also goes by each other host in turn. The answer then shows the way.

**Test.** `NetworkDevice.ASegmentThatGetsNoAnswerIsAlsoTriedByEachOtherHost`.

**Cost.** One more packet for each such repeat.
