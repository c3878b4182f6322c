# A sleeping program was ended before it booked

**Found by** a tester (a model).

**How it showed.** A service noted a payment, made it, and slept before it booked that. A plain restart ended it, and its successor paid again. A handler that slept between two legs was abandoned
with one made, and so was a thread that long-polled there.

**Cause.** An outcome counted as had once all threads had blocked. That shows only that the program had the chance to record it.

**Fix.** The kernel sees the two ways in which an outcome can outlast the program's memory and reach its books or its client: a change of a file, and the answer to a request that came before the payment.
Until one of them, a payment stays owed if such a request is still open, if the program has written files that it also reads since it began to listen, or while it goes on from one `GET` to the next (guest/kernel/services/unbooked.h).
Being owed, it refuses a restart or a delete, and holds the successor after a crash.

**What remains, and why.** In each of these pairs, both programs make the same system calls up to their end. The second is an ordinary service that answers its requests, so a rule that spared the first would refuse each of its restarts.

| Unsafe to end | Safe to end |
|---|---|
| It keeps no files, answers, debits in the background and sleeps before it credits | It answers, pays in the background, and sleeps until its next chore |
| It reads an outcome, writes or answers something else, and sleeps before it books | It reads an outcome, books or reports it, and sleeps |
| It reads a queue as it starts, pays, and sleeps before its first write | It reads its settings, pays, and never writes |

Those outcomes are [listed as read](a-read-outcome-was-on-no-list.md).

**A failed try.** At first any file counted as books, which refused the restart of a service that only logs its requests. What makes a successor pay again is a file that the program reads, or has looked for (files/sought.h).

**Dropped unbuilt.** To ask whether a timer is pending tells nothing: Go sets one of 90 s after every response, and Python's server wakes twice a second.
To hold every outcome that no write follows would hold every service whose only books are the bank's.

**Cost.** A service that writes such files, pays in the background and writes nothing afterwards needs `--reconciles`, an acknowledgement or its next write before a restart. So does one that books only through a mapping, or long-polls after a payment that it never records.
A crash amid a request that has paid now holds the next program. A running program needs a restart to get the rule.

**Tests.** tests/test_quiet_moments.py, from `test_a_successor_does_not_repeat_a_payment_that_was_read_and_never_booked` on. The last shows what remains.
