# A move made a stuck payment look new, and one error look like a failing service

Found by two testers (models).

**How it showed.** After a drain, a payment that had been open for 20 s was shown as 0 s old. After 200 good replies, a move and one 503, a service was `FAILING`, and failed every `keel apply` of its file.

**Cause.** Both were counted only in the memory of the primary.

**Fix.** Both are in the VM's state. The sums of the latest replies go with the checkpoint that has those replies. Ages are written once a payment is 5 s old, then as the oldest grows by a quarter, and at a hand-over.
The calls' own clock would not do for ages: it dates only calls with keys, and only from the first attempt that may have arrived.

**Cost, and what is left.** About 25 bytes in each checkpoint with replies, until a service has given 1,000 in a row without an error. A few checkpoints while a payment is stuck. A failover loses up to a quarter of an age, and its own length.

**Test.** The first two tests of `test_status_signs.py`.
