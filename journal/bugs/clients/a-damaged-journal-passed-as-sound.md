# A damaged journal passed as sound

Found by a tester (a model). Cases: `emptied-journal-pays-again` and `damaged-journal-gives-a-wrong-reply`.

**How it showed.** A journal that was cut to 0 bytes paid its keys again. One with a changed bit gave a wrong reply. Reading also showed that `forget` aged a
key from when it was numbered, and that the VM could be told to drop a reply before the journal had it.

**Cause.** A new journal began as an empty file, and SQLite checks only its own structure.

**Fix.** A new journal is renamed into place whole, so an empty one is refused. Each row has a sum of its request and one of its outcome, so that an earlier
client can still share the file. A key ages from its outcome. Each list of awaited numbers syncs the journal first.

**Cost, and what is left.** A program that makes the empty file itself, as with `mkstemp`, must stop. Damage to an earlier release's rows before this one first
opens them goes unseen. There may be one more sync for each batch of replies.

**Tests.** `test_a_journal_whose_structure_shows_no_damage_is_refused_too` and the two after it, in `tests/test_python_journal.py`.
