# A call in doubt left the owed list unread

**Found by** a tester (a model).

**How it showed.** A caller timed out, the bank paid, and its proxy answered 504. The call left the owed list. After a crash the next program was not held, and paid again.

**Cause.** All of Keel's own answers were marked as not owed, so the kernel dropped the entry as it took one, whether or not the program read it.
A broken connection, a failover and a response over 1 MiB did the same.

**Fix.** An answer of Keel's own about a call that may have run is owed like a response. The call keeps its latest ticket, so a keyed retry's answer
replaces the unread one. Only the host changed, so running guests have the fix too.

**Cost.** Such a call refuses a plain restart and a delete until it is acknowledged, even after it has been resolved.

**Test.** `test_a_call_in_doubt_stays_owed_while_nobody_has_read_of_it` and `test_a_retry_that_reads_of_the_doubt_is_owed_nothing` in tests/test_call_keys.py.

**What the fix broke.** A second tester (a model) found one payment listed once for each unread retry, if its key had moved to the table: each
retry was a call of its own. The first retry now stands for the payment while it is owed, and later ones join it.
Test: `test_retries_of_a_key_that_has_moved_to_the_table_are_owed_once`.
