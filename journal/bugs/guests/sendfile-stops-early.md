# sendfile cut a copy at 64 KiB

**Found by** the tester `tenants`, a model, in the case `sendfile-cuts-a-copy-at-64-kib`. A Java service archived its ledger with one `transferTo`, emptied it, and kept 65 entries of 200.

**Cause.** The kernel moved one buffer and returned. The manual page allows that, but Linux does not do it, and programs rely on Linux.

**Fix.** It goes on to the end, and blocks as `write` does. As in Linux, it stops when it has filled a pipe. `getrandom` had a like limit, and now fills its buffer too. It costs nothing.

**Left.** In a guest that has no kernel, one `write` to the console takes 16 KiB at most.

**Test.** `Files.LongTransfersAreNotCutShort`.
