# A restart deleted committed console text

Found by a tester (a model).

**How it showed.** After a restart that killed the program, about 70 bytes that `keel vm logs` had shown were gone, 64 KiB before the end. In the console files one id named two lines.

**Cause.** The restart recorded its own line straight in the journal. That dropped the front of the journal's 64 KiB without moving it to the ring of pages, so all later offsets shifted.

**Fix.** `Console::say` prints Keel's lines as it prints the program's, and ends a line that the program has left open. The start of a secret stays held back.

**Cost, and what is left.** Text that was lost before the fix stays lost.

**Test.** `test_keels_own_line_takes_none_of_the_programs` and `KeelsOwnLineShiftsNoOffset`.
