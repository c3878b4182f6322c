# A new journal deleted its neighbour

**Found by** a tester (a model). Cases: `a-new-journal-deletes-its-neighbour`.

**How it showed.** Creating the journal `payroll` removed the journal `payroll-new`, whose keys were then paid again. No release had this.

**Cause.** The fix for emptied journals made each as a draft under a fixed name, and removed whatever had that name.

**Fix.** The draft gets an unused name from `mkstemp`.

**Cost.** A crash during the creation leaves a small hidden file.

**Test.** `test_a_new_journal_leaves_its_neighbours_alone` in tests/test_python_journal.py.
