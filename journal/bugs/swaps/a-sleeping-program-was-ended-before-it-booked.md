# A sleeping program was ended before it booked

**Found by** a tester (a model).

**How it showed.** A service noted a payment, made it, and slept before it booked that. A plain restart ended it, and its successor paid again. A handler that slept between two legs was abandoned
with one made, and so was a thread that long-polled there.

**Cause.** An outcome counted as had once all threads had blocked. That shows only that the program had the chance to record it.

**Fix.** The kernel sees the two ways in which an outcome can outlast the program's memory and reach its books or its client: a change of a file, and the answer to a request that came before the payment.
Until one of them, a payment stays owed if such a request is still open, or while it goes on from one `GET` to the next (guest/kernel/services/unbooked.h).
Being owed, it refuses a restart or a delete, and holds the successor after a crash.

**What remains, and why.** In each of these pairs, both programs make the same system calls up to their end. The second is an ordinary service that answers its requests, so a rule that spared the first would refuse each of its restarts.

| Unsafe to end | Safe to end |
|---|---|
| It keeps no files, answers, debits in the background and sleeps before it credits | It answers, pays in the background, and sleeps until its next chore |
| It reads an outcome, writes or answers something else, and sleeps before it books | It reads an outcome, books or reports it, and sleeps |
| It notes a payment in a file, answers, pays in the background, and sleeps before it books | It stores a record, answers, and posts a notification in the background |

Those outcomes are [listed as read](a-read-outcome-was-on-no-list.md).

**Two failed tries.** A background payment stayed owed until the next write, if the program had written any file since it began to listen. That refused a service which only logs its requests.
So only files that the program also reads or looks for counted. A tester (a model) then showed a service that books, answers and posts a notification: it was refused every restart, and held after a crash. That is the last pair above, so the rule was taken out.
The same tester found that only 16 payments stayed owed, and that a write counted before the program had read the outcome. Both are fixed.

**Dropped unbuilt.** To ask whether a timer is pending tells nothing: Go sets one of 90 s after every response, and Python's server wakes twice a second.
To hold every outcome that no write follows would hold every service whose only books are the bank's.

**Cost.** A service that long-polls straight after a payment which it never records needs `--reconciles` or an acknowledgement before a restart.
A crash amid a request that has paid now holds the next program. A running program needs a restart to get the rule.

**Tests.** tests/test_quiet_moments.py, from `test_a_successor_does_not_repeat_a_payment_that_was_read_and_never_booked` on. That one shows what remains.
