# Every link seemed 100 ms slow

Found by its developers, who are models.

## How it showed
`test_refused_swaps_are_tried_ever_more_slowly_and_the_operator_is_told` failed now and then: a primary on loopback gave its VM up because "its
backups reach each other much sooner". It came with the timing of links, and was in no release.
The tester `links`, a model, met it as `own-load-is-taken-for-a-bad-link`: on full links, all of a host's VMs were deposed together, again and again.

## Cause
A heartbeat was noted at one reading of the clock and sent with an earlier one. Its answer therefore settled only the heartbeat before, and each link
always had one 100 ms old. With output late, that passed the bar of 70 ms. The simulator's clock stands still within a step, so no seed could show it.

## Fix
Both use one reading.

## Test
That test now also demands that no primary is deposed.
