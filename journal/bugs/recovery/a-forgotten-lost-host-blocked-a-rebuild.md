# A lost host that nobody remembered blocked a second rebuild

Found by the tester `frames`, a model. Case: `second-rebuild-and-recover-both-refuse`.

## How it showed
After `rebuild --lost h1,h2` of an emptied store, h1 returned. `rebuild --lost h2` said that the hosts were on fewer than three racks, and `vm
recover` said to rebuild.

## Cause
The first rebuild wrote no record for the lost hosts, so nobody knew h2's rack, and it could not fill the third seat.

## Fix
A lost host of unknown rack counts as a rack of its own.

## Test
`StaleReplicasTest.ALostHostThatNobodyRemembersStillFillsASeat`.
