# A dead second address ended the dial to a distant one

Found by the tester `assumptions`, a model: `distant-outlet-with-two-addresses-is-never-reached`.

**How it showed.** An outlet 120 ms away was never reached once its name also had an IPv6 address, to which there was no route.

**Cause.** The dial counted failed attempts, and the dead address failed twice while the good one was still connecting. Only the first address kept an attempt
open for over 150 ms.

**Fix.** An address that fails is dropped, and the dial fails when none is left. Each address keeps its first attempt.

**Cost.** One more socket for each address while dialling.

**Test.** `AnAddressThatRefusesDoesNotEndTheWaitForAnother` in src/net/names_test.cc.
