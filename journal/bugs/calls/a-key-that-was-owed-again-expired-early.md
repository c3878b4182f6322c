# A key that was owed again kept its first expiry

Found by reading.

**How it showed.** With a lifetime of 60 s, a retry at 40 s got the call's response. One at 80 s was sent, and paid again, though a key is to last a lifetime from when it was last owed.

**Fix.** The expiry is set whenever the call stops being owed, and the key is written to the table again. The mark that spared that write is gone.

**Tests.** `KeyOwedAgain`, for a key in the journal and for one in the table.
