# A lowered credit cut clients off

**Found by** a tester (a model).

**How it showed.** With 1,000 requests open, Go's client lost whole connections, and hundreds of requests that had run got no response. Node and Java failed requests.

**Cause.** The server lowered `SETTINGS_MAX_CONCURRENT_STREAMS` as it filled. libnghttp2 ends a connection whose stream passes a limit that has been acknowledged, and clients have such streams under way.

**Fix.** A connection's limit only rises. What does not fit gets 429, or 503 at the gateway.

**Cost.** Overload on connections that opened while the host was quiet is now refused, where it waited at the sender.

**Tests.** `test_a_stalled_vm_takes_neither_all_streams_nor_any_credit_back`, and `Http2.AConnectionKeepsItsCreditAndAFullServerRefusesOnlyThoseWhoHoldMuch`.
