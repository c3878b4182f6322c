# The check of OAuth and keys

A tester (a model) who wrote none of it read what had changed since 0.6.0 in the calls, the outlets, the gateway's keys, the lobby and the backups,
from 22169ab6 on. It confirmed its suspicions on real processes, and then recorded payments under faults. Reading found every bug, and the records none.
The machine was overloaded, so no time was judged. The scripts are not in the repository. Most fixes came with tests by their authors.

## What it found

| Fault | Shown by | Now |
|---|---|---|
| A payment could leave without the host's token, and with the program's own, if a lease lapsed and returned during the dial | Reading only. 40 freezes under load missed the window | Fixed, with no test |
| A retry got 422 while its call was open, and Keel then paid, if its token was in the query or the body, or it had a new multipart boundary | A run | It gets 504 |
| A retry with a new token got 409 once its response had been dropped | A run | It gets 504 |
| A renewed token brought the retry's `varying_headers` into the resend, and so another account | A run | An outlet takes only one of the two lists |
| A guest saw a live token that a stored response quoted, after SIGHUP or a failover | A run | Fixed for SIGHUP. The failover is a stated limit |
| A path that always gave 401 used up a token server's quota, with 21 requests in 0.44 s, and all payments then got 503 | A run | Other calls go back to the old token |
| One token response that never came held all of an outlet's calls for `timeout_s` | A run | A second request follows after 2 s |
| SIGHUP drops a good token, which stops payments while the token server is down | A run | Not fixed. The manual says so |
| A restored copy said `Keel-May-Have-Run: false` of a request that its original had run | A run. Recovered, halted and replaced VMs by reading | Only a VM whose record is whole says that |

Two first fixes were wrong, and a second look found both:

- The tester proposed to renew a token only if the retry's `varying_headers` were the call's. A header that is new at each try then kept the dead token for 12 hours.
- Of two token requests, the first to end counted. A server that took 3 s, and refused a second request meanwhile, then never yielded a token.

## The record

24 clients paid through the gateways and two VMs, of which one called the other. The guest believed each refusal and `not-sent`, and paid again under a new key,
so a false one would have paid twice. After a timeout it retried with the same key and a new token. The bank's tokens lasted 3 s, and it kept each client's keys apart.
It broke connections before and after paying, and answered 401, 429, 502 and 503. The outlets had the host's tokens with and without keys, `renewed_headers`,
`varying_headers` with and without keys, and neither list.

| Promise | Checked against |
|---|---|
| Each payment is made at most once. Without keys it is sent again only after a refusal | The bank's arrivals |
| A 201 has the bank's own receipt, no refusal or `not-sent` is about what ran, and no 5xx of the bank's is passed on | The guest's answers |
| Each doubt is listed, also after `--give-up`. No call stays open, and a move leaves no doubt | `keel vm calls` |
| A call with keys and a live token gets its outcome | The guest's answers |
| Each attempt has the host's token, and no guest sees one | Both sides |
| A token request is never refused or listed, and a refresh token is sent once | Both sides |
| A request with a key runs once, a repeat gets the first response, and `may_have_run: false` is true | The clients' answers |

| Hosts | Faults | Runs | Requests | Broken promises |
|---|---|---|---|---|
| New | Kills, freezes, partitions, moves, stops, reloads, outages, revoked tokens and `--give-up` | 3 | 6,453 | None |
| New | Moves only | 1 | 3,150 | None, and no doubt |
| Two of 0.6.0 and two new, at level 8 | Kills, freezes, and moves both ways | 3 | 6,882 | None, but see below |
| The same | Moves only | 1 | 2,335 | None, and no doubt |

The last run of the first and of the third row was on 8446a7b1, after all the fixes. The judge caught each of nine forged records.
With hosts of 0.6.0 it overlooked that release's known 422, its doubts about token requests, and its false `may_have_run`.
The first such run failed because refresh tokens were sent twice. Below level 9 they are payments, as the manual says, and so are resent at an outlet with keys.
For such clusters the rule now demands that all copies have one key. A developer (a model) checked that change against the manual: such a request is a keyed payment there, and the bank applies its key once.

## What else held

- The keys of 5,000 calls, and gateway keys with uploads and cookies, went from 0.6.0 through moves both ways, level 9 and a crash. No repeat ran, and the backups verified.
- 1,500 requests, three for each key, waited in the lobby of a VM with 8 MiB for keys while it moved. Each key ran once.
- Token requests and `repeatable` calls met 14 exits of the program, 16 faults and `--give-up`. No daemon ended, and nothing was owed or in doubt.
- A call without keys, sent by a host that was then drained of its replicas, got its outcome after 12 more moves, also if that host ran 0.6.0.

Only read, and not run: retired names, rings, stand-ins, guests' clocks, the page table, the backups' marker, renamed originals, the audit's lines and TLS alerts.
