# Payments for a dead outlet held up those for a healthy one

Found by the tester `clients`, a model. Case: `a-dead-outlet-holds-up-payments-to-another`.

**How it showed.** Behind 50 payments for a dead bank, one for a healthy bank took 41 s.

**Cause.** While any swap was open, a second with no reply let in just one more request.

**Fix.** The window doubles instead while one of the program's outlets has no open swap, and the silent requests stop counting towards its bound.

**What is left.** The holder cannot know a request's outlet before the program has it. So the healthy bank's payments pause for a second each time that the window
fills, and stop once the dead bank's have filled the memory.

[A later change](sleeping-handlers-ended-a-service.md) replaced the doubling, and ended the pauses.

**Test.** `HeadroomTest.RequestsAtOneOutletDoNotHoldUpThoseForAnother`.
