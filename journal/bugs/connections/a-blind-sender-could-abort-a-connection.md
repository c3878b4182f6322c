# A blind sender could abort a connection in 2^19 guesses

Found by a model that read the journal.

**How it showed.** From reading. An ACK of bytes that were never sent aborted the connection, if it lay in the window and was either near or echoed a timestamp.

**Cause.** One weak sign was enough.

**Fix.** It now takes two of three: the exact next sequence number, a near ACK, and an echoed timestamp. A plausible echo is one guess in about a thousand for a young connection, and more for an old one, whose range of timestamps is wider.

**Test.** `Ending.SuchAnAckNeedsAValidSegmentAndTwoOfTheNextNumberANearAckAndOurTimestamp`.

**Cost.** A guest that has gone back in both directions is caught less often by its own stack. The primary ends its connections anyway.
