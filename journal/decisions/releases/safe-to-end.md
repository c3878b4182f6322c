# A program that has paid is ended only by its declaration

## The problem
Every known loss or double payment at a restart, a crash or a delete came from a guess about what a program meant. The kernel took "all threads blocked" for "has booked it",
any write for a booking, and a repeated `GET` for a poll. The runner took 2 s of sleep for the end of a transfer, and the holder let the grace stand still after 0.4 s of an outlet's silence.
Two rounds of patches moved those bugs and did not end them: an error page of over 8 KiB looked like a poll, and a `.pyc` like a booking.

Nine small programs, each a debit, a pause and a credit, all lost or repeated a payment under 0.6.0:

| Program | 0.6.0 | Now |
|---|---|---|
| Exits with 0 at SIGTERM | Debits twice | Refused |
| Exits with 0 by itself, under `always` | Debits twice | Held |
| Its request is abandoned | No credit | Refused |
| Reconciles from the list | Debits twice | Finishes the transfer |
| Reconciles, and is deleted | No credit | Refused |
| First pays after SIGTERM | Debits twice | Held |
| Needs 8 s, with a shorter grace | Debits twice | Finishes, if `on-exit` |
| Falsely declared, and pays in the background | Debits twice | Refused |
| Falsely declared: a timeout answers, and the handler runs on | No credit | No credit, and the debit is listed as `read` |

They are in `tests/test_safe_to_end.py`, each refusal with a twin that succeeds. The last is the one condition left: a declaration must be true.

## The options
| Option | Verdict |
|---|---|
| One more special case for each report | Tried twice. Nothing that a program does shows where a transfer ends |
| No declaration: an end is clean at exit code 0, or with no request open | `main` can return while a thread is between two payments, and an abandoned request's handler runs on |
| Let the running program's `reconciles` permit its end | It describes the successor, and after a delete there is none |
| **One declaration, `--safe-to-end`, which Keel checks as far as facts allow** | Chosen. [The rule](../../../docs/guide/ending.md) is one function, `judge_end`, over nine plain facts |

It costs this: an undeclared payer can no longer be restarted plainly, and waits for an operator after a crash.

## Where the facts come from
**Has paid** is the streams' counters against the marks of `DebtAccount`, and its `made_calls`. A bit of its own would have been simpler, but a holder of 0.6.0 would pay without
setting it. That holder does keep the counters and the marks. So to acknowledge the latest id moves the marks, and a missing mark means "has paid".

**Stray** is an extension of its own, since 0.6.0 rewrites the account without the fields that it does not know. An abandonment is read from the list of ended tickets, which 0.6.0 keeps too.
The first design cleared it only when the latest payment was acknowledged. A busy service always has a later one, so one `no-response` would have barred its restarts for good. Now the
id that an operator is first shown after it strayed is enough.

**No verdict is stored.** An exit with a paying request open sets stray, so any later holder comes to the same verdict from the state.

**Unread** comes from the kernel, which keeps only open, unread and read. It never resets `table.read`, which a runner of 0.6.0 takes for owed, so such a host refuses to end a new kernel's payer.
The guesses of older kernels can now only cause refusals, which an acknowledgement ends. A kernel from before 0.5.0 cannot say what is unread, so its end is never clean. 0.6.0 let one
acknowledgement excuse all of such a kernel's later swaps, and that is gone.

## What else went
The hold on swaps before a kill. A held thread is in the middle of its transfer, so a hold cannot bring about a clean moment. The holder brings the guest to rest, judges it, and lets it go on if the end is not clean.
The runner still wakes a guest that a host of 0.6.0 has held.

A program without a port that ends with swaps open is now unclean, even a job that exits with 0. The next program was given those outcomes, but nothing said that it knew what they were for.

A successor that reconciles permits the kill at the grace's end, as it permits the SIGTERM: by its declaration it copes with a crash at any instant. It does not for a program that is `on-exit`,
or is undeclared and has had a call open since SIGTERM, since that may have work in its memory that no list shows.

## Wrong guesses
- **"Read is final."** A forked worker that read an outcome and was then killed let the next worker's keyless retry pay again, with no end of the program for the holder to judge. Two existing tests showed it.
  A child's failure is a fact, so what it had read is unread again. Outcomes whose requests have all ended are left out, or each killed gunicorn worker would owe its latest 1,024.
- **"Serials count payments."** A write that waited for room took a serial at each try, so 1,500 swaps were listed as 3,001. A serial that was never used is now given back, and the count is capped by the streams' counters.
- **"The list can drop its oldest."** Once a crash lists all that was read, one busy successor pushed an earlier unread payment into the count. Those that were read now give way first.
- **"A request that has a reply is finished."** Keel's own `too-large` ends one while its handler runs on, so it sets stray. An exit with 0 ended a response without a length, so the kernel now abandons such a request if it was open at a payment.
  A running guest's older kernel still replies. To look for replies in the exit's epoch would miss one that a cut parts from the exit. So the runner notes any reply that such a kernel gives while it serves the exit, and that end is unclean.
- **"The latest id answers for everything."** It cannot for the credit that an open request has yet to make, so until that request ends it covers nothing of that program. The list's own hint gave it even when only an earlier program's rows were shown. And calls that are no payments take serials, so a poller's latest id was always out of date: the first id shown after the last payment now counts.
- **"A successor can read the list in pages."** With read entries on it there were usually two, and a debit on one with its credit on the next looked like half a transfer. It now comes whole.
- **"The restart's phase shows a SIGTERM."** A later restart can take its place and be lost in a failover, so the account records it.
- **"An undeclared program is spared while a call is open."** It was killed in the instant between a read's answer and the payment that waited for it. The account now records any call since SIGTERM.
  The test of that read has gained a pause before the payment, without which it failed only by chance.
- **"A clean end leaves no entries."** I asserted it, and the daemon died at the first clean end of a program without a port, whose one counting entry is always there.

## What is not covered
A holder of 0.6.0 does not note a payment outside any request, or a `no-response`. So the rule holds from when the last host is upgraded.
A kernel of 0.6.0 or before still gives the owed list in pages.

## Replaced tests
| Was | Is | Why it is as strict |
|---|---|---|
| `owed_test.cc`: eight tests of idleness, doubt, parking and SIGTERM | `AtEveryEndAnOutcomeIsEitherUnreadOrInTheRing`, `TheRingHasTheLatest...` and `debts_test.cc` | Each old test showed one case in which a read outcome stayed owed. Now every read outcome is kept or counted at every end, and an unclean end lists them all |
| Its two tests of a write under a hold | The same two, with a full outlet | The same path and the same checks; a hold can no longer be asked for |
| The simulator's restart scenarios | The same, with a successor that reconciles. `scenarios/ending_test.cc` has the rule itself, through failovers | Their checks are unchanged |
| The simulator's random restarts, which all overrode the checks | Half now meet the rule, with programs of each declaration. The operator repeats a restart that waits | The audits are unchanged, and each unclean end goes through the hold. Only the scenarios judge the verdicts, and the four `end-*` mutations show that they can fail |
| Its operator looked for holds only in VMs that it had restarted | Also in one that a policy has restarted | Seed 341 exits with a swap open under `always`, which now rightly waits for an operator. Every order must still be answered |
