# A login cookie was taken for a balancer's

Found by a tester (a model), from a note in the journal.

**How it showed.** Two calls with one key and body differed only in `NSC_AAAC`. The second account got the first one's receipt, and was never paid.

**Cause.** A call's print left out every cookie that began like a balancer's.

**Fix.** Prints leave out only the cookies that the gateway knows exactly. Stored prints must match as before, and a key in the table has no spare bit. So from level 10 a print includes a constant
pseudo-field, and a retry is compared in the marked, the unmarked and the old way. A marked print matches only in the first. Below level 10 one narrow case remains, where the first call has no such cookie at all.

**Tests.** `CallPrint.ABalancersCookieCountsOnlyIfItNamesAUser` and `CallPrint.OnlyAPrintWithoutTheMarkMayHaveLeftOutALogin`.

**Cost.** A retry whose `NSC_*` or `incap_ses*` cookie has changed gets `key-reused`, unless the outlet lists `Cookie` in `varying_headers`.
