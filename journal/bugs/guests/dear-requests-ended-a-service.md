# Dear requests amid cheap ones ended a service

Found by the testers `journal` and `services`, both models. Case: `k1-dear-requests-end-the-service`.

**How it showed.** 64 clients sent cheap payments to a Go service of 64 MiB, and then one of 1 MiB each. It ran out of memory, with dozens paid and unanswered.

**Cause.** Replies to the cheap requests had widened the window to 64.

**Fix.** Replies never widen it past one request for each 4 MiB of the VM's memory. Only particular requests are left out of that count: those that were open
through a second with no reply, whose memory has been measured.

**Cost.** A VM of 64 MiB works on 16 requests at once, so with a bank that takes 100 ms it makes at most 160 payments a second. More needs more memory.

**What is left.** Handlers that sleep for long with no swap, and allocate afterwards, look just like requests that wait for a later one, and the window still
doubles for those. Bounding that too would make 400 requests that wait for a 401st hang in a VM in which they now finish. Requests that wait for a later one
and fill the memory still wait for ever: nothing can give the program a request for which it has no room.

**Test.** `HeadroomTest.NoHistoryWidensTheWindowPastTheMemory`. [A later change](sleeping-handlers-ended-a-service.md) took up what was left.
