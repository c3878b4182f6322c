# A UUID as a key closed the Python journal

**Found by** a tester (a model).

**How it showed.** That request and every later one got `JournalError`.

**Cause.** SQLite cannot bind the type, and the journal takes each of its errors for damage.

**Fix.** The client raises `Invalid` first. Numbers and bytes, which worked by chance, still do.

**Test.** `test_refusals_have_types_and_leave_the_key_free`.
