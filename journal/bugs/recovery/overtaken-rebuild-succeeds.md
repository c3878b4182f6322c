# An overtaken rebuild exited 0, and every VM stayed paused

Found by the tester `leads`, a model. Case: `known-k4-a-rebuild-outlives-another`.

## How it showed
A rebuild froze after the hosts' last answers. Another finished, the store was put back to the first one's seal, and the first woke, wrote stale
records and reported success.

## Cause
No check before the writes can close that gap. Only the hosts can tell, and they break the seal a moment later.

## Fix
The rebuild returns once every host has begun a life under its seal, or has had two checks' time to, and fails if the seal is broken by then. The
runbook's loop then runs it again.

## Test
`OvertakenRebuild.FailsIfThatHappensAfterTheHostsLastAnswers` in tools/sim/scenarios/recovery_test.cc.
