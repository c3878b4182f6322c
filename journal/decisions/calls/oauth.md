# OAuth

## The problem

A tester (a model) brought a service with requests-oauthlib, and a bank that demanded tokens. Keel lost nothing, and stopped paying in three ways, each in 3 of 3 runs.

- A token request is a POST with no key and always the same body. After one had timed out, or met a crash, 30 of 30 later ones got 409 `duplicate`.
- A retry with a renewed token got 422 while its call was open. The program booked a refusal, and Keel then paid.
- After an outage that outlasted the token, Keel resent the old one for half the key's lifetime, which was 12 hours, and nobody could end the call.

All three followed the manual, so the rules were at fault.

## What is a payment

| Option | Verdict |
|---|---|
| Only a declaration, `repeatable` | Not alone. With default settings one slow response would still stop a VM |
| A path that ends in `token` | No. That is a guess, and `/card/token` charges a card at some providers |
| The form that the RFCs define, with no other field | Chosen, beside the declaration. A body with only OAuth's fields has nothing to pay with |
| The guest's kernel decides | No. It lacks the outlet's settings, and running guests keep their old kernels |

Every kernel lists each open POST as owed, and withdraws it at an answer that is marked as no outcome. That leaves the time in between. So the holder
keeps those calls' serials in the owed list's account. A record of their own was the first plan, but a holder of 0.6.0 would keep it across a restart, and it would
then hide a payment of the next program. That holder drops an unknown field of the account at each load.

A refresh token or a code may be good for one use, so Keel must not resend it. The short way was to give 504 for each that is open at a takeover. A planned move would then
have lost the response, and with it a rotated refresh token. So such requests name their senders as payments do, and differ only in that their doubt is not listed.

## A retry with other credentials

| Option | Verdict |
|---|---|
| A 5xx only for `Authorization`, `Cookie` and names that look like credentials | No. A header that the list lacks would bring the wrong answer back. A key in the table has only sums, which cannot name the header anyway |
| A 5xx for any difference in headers alone | Built first. A tester (a model) then got 422, and the payment, with a token in the query or the form, and with a multipart body |
| A 5xx for any difference | Chosen. Its cost is that a real second payment under a used key gets 504, where 422 was exact. `Keel-Error` is `key-reused` as before |
| Resends take the newest credentials whenever the header may vary | No. Banks keep each account's keys apart, so another account's token would pay twice. Hence `renewed_headers` |

Reading for that rule found the same danger in fetching a dropped response, which resent the retry's own headers. It now needs the same account, and the same client id.

If the first call was refused and nobody read that, a retry with other headers is sent. Otherwise one unread 401 would have blocked its key until an operator came.

409 `already-made` stays, for a retry that is the same call and whose response is gone. It is documented, and programs that follow the manual rely on it.
At an outlet that lets credentials differ, it is 504.

An outlet cannot have both `renewed_headers` and `varying_headers`. At first a renewed token brought another account's `X-Api-Key` along. Renewing only if the varying
headers were equal then meant never, for one that is new at each try.

## The host's tokens

The second try after a 401 happens inside one attempt, on the thread that has the connections. As a second attempt of the protocol it would have needed a rule for "sent, but without effect"
in the reports between holders. The permit is asked again before each write, and ends with the token.

With no token, a call that has never left gets 503. But a host that is cut off from the whole bank would then refuse every call and never hand its VM over. So the host first tries
for a connection to the bank, and without one the call waits as before.

A failed token request stands for a second, so that a wrong secret is not tried at the rate of the payments. At first that held for a failure to connect too, and calls that had waited through an
outage got 503 in the second after its end. A test found it.

The tester found four more faults in the first version.

- To spare a token request, a call whose permit had run out went straight to the pool. But a lease can return during the dial, and the call would then have left without the host's token. Found by reading, and 40 freezes did not hit it.
- A path that always gave 401 dropped two good tokens at each call: 21 token requests in 0.44 s, then 429, and 503 for every payment. The second token is now kept, and so is the first until a new one comes.
- One token response that never came held all calls for `timeout_s`. A shorter timeout would shut out a slow server, so further requests now go beside it, after 2 s, 6 s and so on. When the first of them to end counted, a 429 to the second threw away the token that came a second later. So a failure counts only once none is out.
- A reload forgot which tokens to hide.

## Giving up

The command answers only after the call's end is committed, also if the running attempt got an outcome. An answer that came sooner could say "refused with 400", and a successor
would then resend the call and pay. A call that never left ends as `not-sent`, since a doubt would ask the operator to find out what Keel knows.

## Tests that were replaced

The assertions in `test_call_keys.py`, `test_call_pages.py` and `test_http_outlets.py` that expected 422 for a used key now expect 504. Each still demands that the request is not sent,
and that the first call's outcome stays.

With nine of the new rules taken out together, the tests of each failed.

## Details that the manual leaves out
The host reaches the token endpoint with the outlet's `ca`, `certificate` and `timeout_s`, and without its `headers`. The first call after half
of a token's lifetime starts its renewal, and does not wait for that. A token without `expires_in` is used until it gets 401.
If the server has not answered after 2 s, the host asks again beside that request. If the server gives no new token after a 401, other calls go back to the old one. A host asks a server that has failed again after 1 s, or after its `Retry-After` of up to 30 s.

Tokens stay in the host's memory. If a response quotes the secret or one of the host's latest tokens, the program gets
asterisks in its place. It hides another host's by [a mark that the VM has committed](../../bugs/calls/a-failover-showed-the-guest-a-token.md).

A program that calls `token_url`, or sends a token request to any path of the outlet, gets
400 `invalid`. Without a secret, that also holds at other outlets which show the same `certificate` file to that server.

The grants that Keel recognises and does not resend are `refresh_token`, `authorization_code`, `password`, `device_code`, `token-exchange`, `jwt-bearer` and `saml2-bearer`. A token request's path and `Content-Type` do not matter. A retry after a 401 to a first attempt is sent in any case, since that call had no effect.

## A reload keeps the token
At first SIGHUP dropped every token, so payments got 503 if the token server was down then. A token now passes to the new reading if the token request, its server and the outlet's certificate are the same.
Connections are still made anew, since the authority may have changed.
