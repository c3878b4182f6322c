# A former primary answered from its old state

**Found by** the testers record and ledger, all models. Cases: `cut-off-former-primary-confirms-changes-that-it-never-made`,
`cut-off-former-primary-answers-the-inbox`.

**How it showed.** A cut-off host confirmed an `assign`, an `abandon` and a `restart --back` that nobody made, exported an old state with
exit 0, and gave old replies for a name that had been forgotten.

**Cause.** An answer waits for a commit, which a deposed primary cannot make. But one that changed nothing had no commit to wait for.

**Fix.** Such an answer now waits for the lease, and operators' calls are refused at once without it. Unless the VM is running, `vm export`
asks its other replicas for a later history, and then tries another host.

**Cost.** A paused VM shows no console, clients or requests, and a repeat of an answered request waits until the VM has its lease again.
Exporting a VM that is not running waits 2 s for each dead replica.

**Wrong guess.** The first fix turned only the inbox's refusals into 503, taking a committed reply to be true for ever. After a `vm forget`
it is not.

**Test.** `test_a_former_primary_that_is_cut_off_answers_nothing_from_its_old_state` in tests/test_calls.py.
