# The runbook's upgrade left the operator's command behind

Found by the tester `operator`, a model. Case: `backups-fail-after-the-runbooks-upgrade`.

## How it showed
After it, the command of 0.2.0 said that every export arrived damaged.

## Cause
The runbook installed the package on the hosts only, and that command takes the shelf's pages for damage.

## Fix
The runbook upgrades the command too. A host cannot refuse the old one in words, since the command of 0.3.0, which reads these exports, looks the same
to it.

## Test
None: the released command cannot be changed.
