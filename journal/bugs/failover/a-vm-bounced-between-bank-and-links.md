# A VM bounced between the bank and the better links

Found by the tester `links`, a model. Case: `a-vm-bounces-between-the-bank-and-the-better-links`.

## How it showed
The only host that reached the bank was 150 ms away. Its VM changed primary ten times in 25 s, with silences of 5 to 9 s, where 0.3.0 paid on. It came
with the rule that a primary on a bad link lets go, and was in no release.

## Cause
That rule did not ask whether the heir reaches the VM's outlets, and the rule that handed the VM back did not ask about links.

## Fix
While links are in doubt the holder asks about outlets too, and passes over a backup that lacks one which it reaches itself.

## Cost
One more heartbeat must get through before a holder lets go.

## Test
`Sickness.ADistantPrimaryThatAloneReachesTheBankKeepsItsVm`.
