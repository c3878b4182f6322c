# One bad address of a name stopped all payments

Found by the tester `programs`, a model. Case: `one-bad-address-of-a-name-stops-all-payments`.

## How it showed
The first address of an outlet's name took connections and then closed them or stayed silent, as a balancer without a backend does. No host ever tried
the second. If the one address answered 503 and the name was then changed, no host looked it up again.

## Cause
A dial ended at the first TCP connection, and always began at the first address. Pings kept the old connections open.

## Fix
An address whose handshake fails, or that answers 502 to 504, goes to the back of its name's list. Such an answer also ends its connection. The
handshake has its own 2 s, since a round trip of over a second used up the dial's.

## Cost
A new handshake after each such answer from a server that is known by name.

## Test
`TwoAddresses` in src/net/names_test.cc.
