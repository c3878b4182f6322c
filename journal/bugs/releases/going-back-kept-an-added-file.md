# Going back kept an added file that was only opened

Found by a tester (a model).

**How it showed.** A release added a file, and opened it for writing. After going back, the old program read it.

**Cause.** [An earlier fix](going-back-kept-an-opened-file.md) let such a file go only if another returned to its path.

**Fix.** It goes on any going back, unless it is a database's journal.

**Cost.** None.

**Test.** `Release.AnAddedFileThatWasOnlyOpenedForWritingGoesBack`.
