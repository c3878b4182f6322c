# A rebuild guessed who the members had been

Found by the tester `salvage`, a model. Cases: `rebuild-resumes-from-a-backup-and-its-stand-in`, `rebuild-resumes-a-vm-that-awaited-consent`,
`recover-and-rebuild-refer-to-each-other`.

## How it showed
A rebuild took a slow backup and its own stand-in for a majority, and resumed at 187 after a confirmed 191. It resumed a VM that awaited a forced
recovery, at 2 after 6, once the two emptied hosts had other VMs. With two replicas on one rack, `vm recover` and `rebuild` sent the operator to each
other for ever.

## Cause
Replicas stored the roster's number but not its members, so the rebuild judged by equal rosters, and by hosts that were wholly empty. It never seated
two replicas of one rack.

## Fix
Each replica stores the members with the roster. A rebuild resumes a VM only if a majority of the latest members are there, and of those that an open
proposal would make. Two of one rack will do, and repair parts them later. A first version stored only whether the replica itself was a member, which
mended the first case and not the second. Replicas that no host of 0.4.0 has fenced are judged as before.

## Cost
Three names and ids for each replica, in its store and in each report.

## Test
`StaleReplicasTest` in src/control/rebuild_plan_test.cc.
