# A distant host seemed to lose the bank between pings

Found by its developers, who are models.

## How it showed
A scenario began to fail when other changes moved its timing. The only host that reached the bank was 600 ms away, and never got the VM.

## Cause
Its pings counted as overdue for a part of every round, and each such lapse ended the hand-over.

## Fix
A ping is overdue only once it has taken 300 ms longer than the last.

## Test
`Sickness.ADistantHostThatAloneReachesTheBankGetsTheVm`.
