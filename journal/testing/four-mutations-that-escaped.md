# Four mutations that escaped

**Problem.** At the end of 0.7.0, four of the 102 mutations were no longer caught. CI checked only that their patches applied, so nothing had noticed. All four rules still held in the source.

| Mutation | Why it escaped | What catches it now |
|---|---|---|
| `lives-not-read` | Members' lives had begun to come with the claim's answer, so the scenario never reached the read | The same scenario with a claim whose answer is lost. A new mutation, `lives-not-taken`, breaks the other way |
| `restart-assumes-usual-lease` | A restarted daemon had begun to find its grants in its evidence, and no longer needed the assumption | The same scenario with evidence that lacks the grants, as that of 0.6.0 does. That alone did not catch it, so it also checks how long the takeover waits |
| `last-beat-ends-any-life` | The mutant caused no failover in the scenario, which was all that it checked | The scenario also checks that nobody suspects the host, and that its next crash is noticed at the short lease |
| `calling-vm-given-up` | The scenario dropped the callee's answers from the start, and no payment leaves before the callee has answered a question. So it had no reply to keep while its caller was away. A first guess, that 10 MiB of replies were too few, was wrong | The same scenario with 40 MiB, which drops answers only once the calls have left, and asserts that all have arrived |

**CI.** It now runs the mutations in `tests/mutations/promises.txt`. The whole run begins with every scenario and 5,000 seeds on the source with no patch, which is too long for CI.
With `--quick`, only the checks that caught a mutant run on that source, afterwards. That still shows that each failure is the patch's.
