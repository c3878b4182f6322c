# A retry with a working token got the old token's 401

Found by a tester (a model).

**How it showed.** With `renewed_headers`, a program that closed a long 401 after its status got it again at each retry, and none was sent.

**Cause.** Other headers free an unread refusal, but the comparison left out the very headers that the outlet lists.

**Fix.** A refused call is compared with both lists cleared.

**Tests.** `test_a_new_token_is_sent_although_the_old_ones_refusal_is_unread`.
