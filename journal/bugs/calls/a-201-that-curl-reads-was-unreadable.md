# A 201 that curl reads was resent for hours, or put in doubt

Found by two testers (models).

**How it showed.** A cookie with a control byte, a status line without its last blank, a blank after a chunk's size and bare line feeds all hid a payment's outcome. With keys the call stayed open for half a day.

**Cause.** Beast's parser is strict, and a payment's unreadable response counted as a broken connection.

**Fix.** `ResponseMender` first puts what has one reading into the strict form. Conflicting lengths stay refused. Over HTTP/2 a field with a bad byte is dropped.
A second unreadable response ends the call as `too-large`, listed in doubt with its status.

**Tests.** `ResponseReader.TakesWhatHasOneReading`, `ResponseReader.RefusesWhatHasTwo` and `test_a_response_that_stays_unreadable_ends_in_doubt`.
