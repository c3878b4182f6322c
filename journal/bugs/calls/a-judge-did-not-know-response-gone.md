# A judge did not know `response-gone`

**Found by** CI, in tests/independent/test_transfers.py. The fault was the test's.

**How it showed.** Two legs that had got a 500 from another VM were retried after more than 1,400 later calls. Each was told `response-gone` with the status 500, and the judge called that untrue.

**Cause.** That is the documented answer, but the judge had no rule for it. It takes a late retry of one of the few legs that fail, and the same run had 60 late retries of legs that were paid.

**Fix.** The judge takes it only if the status is the receiver's own and no success, and over 1,024 other legs have had outcomes since the transfer began.

**Tests.** Three new forgeries: a success that is called gone, a false status, and a response that is dropped at once. The record of the failed run now passes, and each forgery of it is noticed.
