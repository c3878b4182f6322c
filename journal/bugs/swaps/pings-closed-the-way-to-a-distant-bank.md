# Pings closed the way to a distant bank

Found by the tester `witness`, a model. Case: `pings-destroy-the-connections-to-a-slow-bank`.

## How it showed
With a round trip of 1.1 s to the bank, nothing was paid at all. 0.3.0 pays. It came with the pings that find a host which lacks an outlet, and was in
no release.

## Cause
A ping had 1 s where a call has 4. A timeout closes every idle connection, and no new one could be made, since a dial and its handshake shared 2 s.

## Fix
A ping has as long as any call, and a handshake has its own 2 s.

## Cost
A host may take 3 s longer to notice that an outlet is back.

## Test
`test_a_bank_that_is_over_a_second_away_is_paid` in tests/test_calls.py.
