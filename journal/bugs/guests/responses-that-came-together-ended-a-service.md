# Responses that came together ended a service

**Found by** a tester (a model). Cases: `responses-during-a-stop-kill-a-service` and `responses-that-come-together-kill-a-service`.

**How it showed.** A service of 64 MiB made 100 calls, and streamed each response of 1 MB. When all came at once it ran out of memory, with every call paid.

**Cause.** The host sent the guest each response at once, and the kernel copied it into the VM's memory. A connection also kept buffers of that size after the program had read them.

**Fix.** The host only offers a response of over 8 KiB. The kernel asks for all of it while unread responses take under a third of the free memory, and otherwise for one part at a time,
as the program reads. A failover can replace a response that the host has not stored, so the host stores one before it gives a first part.

Two simpler ways were dropped unbuilt. To take only whole responses, as room comes free, hangs a program that waits for all the heads before it reads any body.
To keep them in the runner, as requests are, could take 1 GiB, and a runner has 256 MiB.

**Cost.** A response of over 8 KiB takes one more checkpoint, though it waits for no commit. One that goes in parts is written to the replicas, 1 MiB for each commit.
The fix needs level 8, and a restart of the program.

**Tests.** `tests/test_unread_input.py`.
