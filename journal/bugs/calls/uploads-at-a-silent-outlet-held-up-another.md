# Uploads at a silent outlet held up another

**Found by** a tester (a model). No release had it.

**How it showed.** With 90 uploads of 1 MiB waiting for one outlet, a call of 50 KiB to a working one was not sent, though two thirds of the memory were free.

**Cause.** While calls' bodies take much memory, the kernel lets only one grow. That one was complete and waited for its own outlet, and it kept the turn from all outlets.

**Fix.** Each outlet has a turn of its own.

**Cost.** The kernel can hold one more body, of up to 1 MiB, for each further outlet.

**Test.** `test_uploads_that_wait_at_a_silent_outlet_hold_up_none_at_another`.
