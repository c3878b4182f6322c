# Garbage ended a service whose requests fitted

Found by `test_handlers_that_sleep_for_long_before_they_take_memory_do_not_end_a_service`, which failed about once in fifteen runs. The tester `services`, a model, had shown
the same end with `k1-dear-requests-end-the-service`.

**How it showed.** A Go service of 64 MiB was killed with requests of 3 MiB paid and unanswered. Amid cheap requests, ones of over about 1.5 MiB could do that.

**Cause.** There were two.

- Go lets garbage grow as large as its live heap, and knows nothing of the VM's size. With `gctrace`, a run that died had only 8 requests open, 21 MB live and a heap of 45 MB.
- The bound followed from the VM's whole memory, however little was free, and what requests took in steady traffic was never charged.

**Fix.** The loader gives a service `GOMEMLIMIT`, unless its operator has. And beyond the first 8, each request that has yet to reach a swap needs 8 MiB that is free at that moment.

**Cost.** A service of 64 MiB whose handlers make no swap works on 8 requests at once, not 16. A Go service collects more often near its limit, and needs a restart to get one.

**Wrong guess.** That on a busy machine the requests grew 15 s old, and more were let in. The count never rose above 8.

**What is left, and why.** Eight requests that together take more than the memory still end the service, and so can more that allocate late. A request's cost shows only once it runs, so
the only safe number is one at a time, and then requests that wait for each other would hang and a slow bank would set the pace.
Two other ways were dropped unbuilt. A thread that is held when no page is free keeps Go's one processor or Python's lock, so no other request could finish and free any.
Going back to the last checkpoint would meet the same requests, since those that have paid must stay.

**A failed attempt.** With a share of 16 MiB, and 1 request in place of the first 8, requests of 16 MiB no longer ended the service. But that only moves the line.
The test's 96 requests took 35 s, and `test_a_request_passes_long_polls_of_its_path` failed even after earlier polls. So it was undone.

**Tests.** That test, and `test_very_dear_requests_amid_cheap_ones_do_not_end_a_service`. With 16 MiB a request, the second shows what is left and is expected to fail.
