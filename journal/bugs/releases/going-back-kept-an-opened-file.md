# Going back kept a file that was only opened

**Found by** a tester (a model), with `going-back-keeps-the-later-releases-file`.

**How it showed.** A release opened its wrong fees for reading and writing, and failed. The old program then ran with those fees.

**Cause.** Opening a file for writing makes it the guest's, and the guest's files stay.

**Fix.** A file that still has its release's content, and no journal, gives way to a returning one.

**Cost.** A file that the guest has really changed still stays, and the console names it. To move it aside could hide confirmed books behind an empty seed.

**Tests.** `Release.AFileThatWasOnlyOpenedForWritingGoesBack`.
