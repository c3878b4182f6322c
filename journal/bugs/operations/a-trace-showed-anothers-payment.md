# A trace showed another request's payment

**Found by** the tester ledger, a model. Cases: `trace-shows-another-requests-payment`.

**How it showed.** The trace of an abandoned request showed another's swap as certainly its own. So did that of a request which was open
while an answered one's handler paid.

**Cause.** The trace was not told of the abandonment, and took one open request to mean that no other handler was at work.

**Fix.** An abandoned request gets no later swap, and an HTTP service's swaps always say `tied by order`.

**Cost.** `alone` is never true for an HTTP service.

**Test.** `Activities.AnAbandonedRequestGetsNoOthersSwapAndAServicesTieIsNeverCertain`.
