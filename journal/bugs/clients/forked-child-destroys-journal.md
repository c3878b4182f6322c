# A forked child destroyed the Python client's journal

Found by the tester `clients`, a model. Case: `a-forked-child-destroys-the-journal`.

## How it showed
A payroll forked a child that only exited. The parent paid nine more keys and was killed, and the next run paid all nine again.

## Cause
The child's interpreter closed the inherited SQLite connection. SQLite believed that it held the exclusive lock, so it checkpointed and unlinked the
write-ahead log, and the parent went on syncing to a file with no name.

## Fix
The journal has no write-ahead log any more (journal-file-lacks-requests.md). That alone is worse: a child that closes a connection with a transaction
open rolls the parent's file back. So `os.register_at_fork` commits before a fork, under a lock that keeps the client's thread out, and the child
closes a connection that is at rest. In `TRUNCATE` mode that touches no file.
Leaking the connection in the child would need `ctypes`, and a daemon that forks could then never open its journal again.

## Cost
A fork waits for one commit.

## Test
`test_a_forked_child_that_exits_leaves_the_journal_whole` in tests/test_python_journal.py. Its first version passed without the fix: it also forked
after the last key, and that child checkpointed everything into the file.
