# A call on the owed list lost its key

Found by a tester (a model), with `fetching-an-owed-response-pays-twice`, `acknowledging-one-owed-call-frees-the-next-ones-key`.

**How it showed.** A program fetched a listed response by its key, and the bank was paid again.

**Cause.** Each repeat gave the call a new id on the owed list, and that id was compared with the acknowledged one.

**Fix.** A call keeps its first id, and asks the list whether it is still there. Its key's lifetime begins only after that.

**Cost.** An acknowledgement no longer makes a keyed call a new one.

**Tests.** `test_a_key_outlasts_its_program_and_its_acknowledgement`.
