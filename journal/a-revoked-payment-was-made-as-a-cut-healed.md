# A revoked payment was made as a cut healed

Found by its developers, who are models.

## How it showed
Once, in a full run of the tests. Two hosts of five were cut off, a client was revoked, and 3.2 s later it sent a payment to one of the two. The cut
healed half a second after that. The client got a refusal or lost its connection, and the payment was made.

## Cause
Not known, and nor is whether an earlier commit does the same.

## Fix
None has been tried.

## Test
`test_a_pair_that_is_cut_off_keeps_no_revoked_payment_for_later` in tests/test_revocation.py. It usually passes, and is marked as an open bug.
