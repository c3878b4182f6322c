# Memory that was freed in small pieces never came back

**Found by** a tester (a model), who ran a small C program on Linux and in a VM.

**How it showed.** A program in 128 MiB gave 80 MiB back with `MADV_DONTNEED` in pieces of 32 KiB, and was killed when it touched 80 MiB elsewhere. Reading the other kinds of advice showed that `MADV_FREE` gave nothing back at all.

**Cause.** A frame was freed only if one call covered all of it. `MADV_FREE` was accepted and ignored.

**Fix.** After a discard, the frames at its two ends are freed if they hold only zeros. A frame with a page of a file stays, because the kernel takes such a page without a frame for one that has had no store. The search ends at the first page with data. `MADV_FREE` of a reservation now discards at once, and so costs what `MADV_DONTNEED` does. An older kernel with several processes passes that advice on without looking whose bytes the pages hold, so there it is still ignored.

**Test.** `ProcessMemory.WhatIsFreedPageByPageComesBack` and `ProcessMemory.WhatIsFreedLazilyComesBack`.
