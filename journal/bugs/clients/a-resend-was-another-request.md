# A resend was another request

Found by a tester (a model). Cases: `resend-of-a-queued-request-pays-twice` and `resend-under-a-new-name-pays-twice`.

**How it showed.** `resend(error.request)` paid twice, if the request was only queued at `close()`, or if the next process had another name.

**Cause.** A queued request ended in `OutcomeUnknown` with no number, and each resend drew one. A `Request` lacked its client's name. A journal that lacked its
key numbered it anew, too.

**Fix.** What was never sent ends in `Unavailable`, and `resend` refuses it. A `Request` has its VM's and its client's names, and goes under those from any
inbox. A journal takes a numbered request in as it is.

**Cost, and what is left.** A `Request` that an earlier release pickled has no name, and goes under the inbox's.

**Tests.** `tests/test_python_resends.py`.
