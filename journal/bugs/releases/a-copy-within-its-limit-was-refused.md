# A copy within its limit was refused

**Found by** a tester (a model), with `copy-within-its-limit-is-refused`.

**How it showed.** The second copy of 9,990 folders was said to have over 20,000 entries.

**Cause.** The merge changed two blocks for each folder, and a transaction holds 16,384.

**Fix.** Folders with a few files are merged by links, which changes one block. A merge that still does not fit says so.

**Cost.** None.

**Tests.** `test_a_copy_of_as_many_folders_as_the_limit_allows_can_be_made_again` in tests/test_cp.py.
