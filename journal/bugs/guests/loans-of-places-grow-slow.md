# Loans of places grew slow

**Found by** a tester (a model).

**How it showed.** With a call back queued among 40 calls that waited for its caller's lock, 3 of 60 requests were answered in 80 s.

**Cause.** To keep loans from using up a service's memory, each waited a second longer than the last. Only the latest call was offered, so all later ones had to get in first.

**Fix.** The holder [works out which call its own are waiting for](busy-vms-that-called-each-other-hung.md), and that one gets in at once. Among calls that are equally likely, it
prefers one that is unlike the borrowers which are still at work, since those may be waiting for the lock. The growing timer is only [a last resort](locks-in-both-vms-hung-a-ring.md).

**Cost.** A wrong guess costs a second, or five if memory is short.

**What is left.** No system call ties a call to its request, since a runtime such as Go's serves many on one thread. So requests that a callee takes together can be mistaken for each other.
With locks in both VMs there may be no trail at all. If the calls then look alike, wrong guesses can take all the loans, and the rest get in as slowly as before.
Faster guesses would end a service whose handlers are only slow, which looks the same.

**Tests.** `test_a_call_back_passes_many_calls_that_wait_for_its_callers_lock` and `test_a_lock_holders_call_passes_many_whose_calls_back_wait_for_that_lock`.
