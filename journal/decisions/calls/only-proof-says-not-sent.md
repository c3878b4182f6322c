# Only proof says that a call was not sent

## The problem

0.7.0 turned HTTP/2 on for every outlet with keys, and trusted what RFC 9113 lets a client trust. Testers put stock HAProxy and nginx in front of a bank, and got a payment made three times,
a cut response that passed as whole (15 in 1,391 under load), and calls that hung for hours. Over HTTP/1.1 they got none of those.

## What counts as proof

| Sign | Verdict | Why |
|---|---|---|
| The head was never written | Not sent | It is our own knowledge |
| The stream's id is above a `GOAWAY`'s last | Not sent | The proxy says it of its own parser. nginx does so after each 1,000 requests, so distrusting it would put ordinary refusals in doubt |
| `REFUSED_STREAM` | Unknown | We guessed wrongly that the RFC was kept. HAProxy says it of the server behind it |
| `HTTP_1_1_REQUIRED`, and any other reset | Unknown | |

nghttp2 reports the first three with one code, so the link also tells its owner of each `RST_STREAM` frame.

## The default

| Option | Verdict |
|---|---|
| Keep HTTP/2, and fetch each response without a length again over HTTP/1.1 | It doubles the requests at many banks, and a refusal cannot be fetched again |
| Guess the proxy from its headers | A right answer would rest on a guess |
| **Off unless the outlet asks** | Chosen. It costs a connection for each open call. The workloads ask for it, so their figures stand |

## Bytes that leave late

Asking the permit before each write needs a place that all bytes pass, also those that are encrypted already. So the TLS stream has a time after which it writes nothing. The lease is not asked again,
since a planned move ends it and would put uploads without keys in doubt. Resetting every attempt at the cut-off would lose the answers of a slow bank with short keys, so one that has wholly arrived may wait on.
