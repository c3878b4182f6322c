# A child's limit on descriptors stopped all requests

**Found by** a tester (a model), in the case `a-childs-descriptor-limit-stops-all-requests`.

**Cause.** The inbox works between turns, and asked for the limit of whichever process had run last. Having offered nothing, it had no reason to look again.

**Fix.** It uses the limit that the last process to accept a request had then. That is at least 1, so a service with no open request is always offered the next.

**Cost.** None.

**Test.** `test_a_childs_limit_on_descriptors_keeps_no_request_out`.
