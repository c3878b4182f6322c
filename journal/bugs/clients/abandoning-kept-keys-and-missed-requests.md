# Abandoning kept the keys of requests that never ran, and missed others

Found by a tester (a model). Cases: `abandon-burns-the-key-of-a-request-that-never-ran` and `abandon-misses-keyed-requests`.

**How it showed.** Keys of queued requests said "may have run" for a day after `vm abandon`. Keyed requests beyond about 950 were not listed or ended, and ran
afterwards.

**Cause.** A queued request was ended by recording it as taken, key and all. Those that waited for room to open a key were not yet in the inbox.

**Fix.** A queued request's key is withdrawn first. Requests that wait for room are listed as queued and ended too, as are repeats that wait for an ended
request.

**Cost, and what is left.** The ended attempt itself is still told that it may have run.

**Tests.** `test_abandoning_ends_every_waiting_request_and_frees_the_keys_that_never_ran`.
