# An owed call changed its id, and the list kept a stale outcome

**Found by** a tester (a model). Cases: `fetching-an-owed-response-pays-twice`, `acknowledging-one-owed-call-frees-the-next-ones-key`,
`restored-owed-list-calls-decided-swaps-open`.

**How it showed.** A call that was still listed lost its key, and fetching it paid again. A copy's list called swaps `open` whose outcomes its review
had found.

**Cause.** A retry took a new id, and so did an outcome that the kernel owed again after a crash. Each entry had its own copy of the outcome, which
only some events updated.

**Fix.** The kernel keeps an entry's serial, and the holder notes which serials are repeats and lists each call once. An outcome is read from the
call's record, or from what a copy has inherited, whenever the list is shown.

**Cost.** One small event in the state for each retry, of which 4,096 are kept.

**Test.** `Owed.OneThatIsOwedAgainKeepsItsSerial`, and `test_a_copys_list_has_the_outcomes_that_its_review_found` in tests/test_hold.py.
