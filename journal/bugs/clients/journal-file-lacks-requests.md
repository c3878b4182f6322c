# The journal's file held nothing after a crash, and a backup dropped its lock

Found by the tester `clients`, a model. Cases: `the-journal-file-lacks-its-requests-after-a-crash`, `reading-the-journal-file-drops-its-lock`.

## How it showed
A payroll was killed, its journal's file was moved to a standby, and all ten keys were paid again. In the second case the payroll copied its own
journal, a second run got in, and both paid.

## Cause
The requests were in `NAME-wal`, which no page mentioned, and a file with no schema passed for a new journal. SQLite's lock is a POSIX lock, which a
process loses when it closes any descriptor of the file.

## Fix
A rollback journal in place of the log, so the one file is whole between commits. A file from an earlier release has its log taken in when it is
opened, and is refused if it has neither schema nor log. One whose log had once been checkpointed and is now missing cannot be told from a whole one.
`integrity_check` at opening refuses a copy that was taken during a commit, and damage that would hide a key.
The client also holds an `flock` on `NAME-lock`. It is not on the journal itself, since on NFS that would collide with SQLite's own lock, which stays,
and keeps out earlier releases.
Marking the file as open and refusing it without its log was rejected: a container that mounts the one file would have lost its requests all the same.

## Cost
A commit takes several syncs where it took one; requests that wait together still share it. Opening reads the whole file.

## Test
tests/test_python_journal.py.
