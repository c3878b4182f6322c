# The request that others waited for was shut out

Found by the testers `journal` and `services`, both models, with no script.

**How it showed.** 28 requests of 60 KB waited, in a VM of 24 MiB, for one that came after them. It never got in.

**Cause.** One certificate's requests were given strictly in order, so those ahead had to fit first.

**Fix.** Once some requests have been open for a second, a waiting one whose method and path are unlike theirs is given out of turn. Only a few are open that way at a time,
so the bound stays a bound. Digits and the query are ignored, so that `/accounts/7/pay` does not use up the places. Requests in flight together never had an order.

**Cost.** The bound is an eighth wider, and at least 2.

**What is left.** If only its body sets the awaited request apart, the host cannot tell it from the others. It gets in when its turn comes, if those ahead fit in the memory.

**Test.** `test_a_request_gets_in_although_those_that_wait_for_it_are_large`.
