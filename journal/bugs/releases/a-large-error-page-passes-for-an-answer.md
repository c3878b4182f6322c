# A large error page passes for an answer

**Found by** a tester (a model).

**How it showed.** A program debited, retried a GET after a 504 of 12,000 bytes, and was restarted or deleted before its credit. With 1,000 bytes the command was refused.

**Cause.** `Answer::is_error` in the guest kernel reads `swap->response`, which is empty for a large response. So the retry looks like a poll.

**Fix.** None yet. It should read the status of a large response too.

**Test.** tests/test_open_error_pages.py, which is expected to fail.
