# Responses that were read late blocked further calls

**Found by** a tester (a model), in [the fix for large responses](responses-that-came-together-ended-a-service.md). No release had it.

**How it showed.** A service made 24 calls of 1 MB each way, and waited for all the heads. It stopped for good after 15.

**Cause.** A call kept its share of the outlet until the last part of its response had come.

**Fix.** It leaves the share once the host has stored the response. It still counts towards the 1,024 of the whole VM.

**Cost.** None.

**Test.** `test_responses_to_large_calls_may_be_read_late`.
