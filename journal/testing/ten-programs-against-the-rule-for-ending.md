# Ten programs against the rule for ending

Two rounds of patches had each been beaten by a few new small programs. So a tester (a model), which had written none of
[the rule](../../docs/guide/ending.md), read the change and wrote ten more from the manual. Each makes a debit, pauses and makes a credit.
A leg gets a new key each time, so the bank's books show one that is repeated. The machine's load was 50 to 120 throughout.

## The programs
They are in `tests/guests/treasury`. Each declaration is true.

| Program | Language | Declared | It | What happened |
|---|---|---|---|---|
| `progress` | Python | `between-requests` | Prints its steps in a response with no length, and exits with 0 at `SIGTERM` | Lost a credit (3) |
| `receipts` | Go | `between-requests` | Streams a statement between its legs | Lost a credit (2, 4, 8) |
| `payrun` | C | A job, or `between-requests` | Has no port. A variable makes it a batch or a desk | Paid a batch twice (1, 9) |
| `poller` | Node | `on-exit` | Polls for orders with a repeatable `POST`, and pays by HTTPS | Debited twice (7), and could not be deleted (5) |
| `mender` | Python | `--reconciles` | Finishes what the owed list shows half made | Made 19 credits twice (6) |
| `outbox` | Java | `on-exit` | Answers 202, and pays from a queue that a shutdown hook empties | Right |
| `forker` | C | `between-requests` | Forks for each request, and its children are killed | Right |
| `wire` | Rust | Nothing | Has a thread for each request | Refused or held each time |
| `branch` | Go | `between-requests` | Debits by a swap, and has another VM make the credit | Right |
| `remit` | Node | `between-requests` | Pays by HTTPS with `fetch`, and retries after 300 ms under its own keys | Right |

## What it found
**Reading found all nine, and the random runs none.** Each was then confirmed by a run, mended by the code's author, and run again.
All but the last have a test in `test_treasury_ends.py`, which fails at 22169ab6.

| | Find | Now |
|---|---|---|
| 1 | A file with another variable and `kind = "worker"` also declared the finished batch before it, so going back ran that again | A file declares only a running release that runs the same, and has no declaration |
| 2 | Keel's own `too-large` ended a request whose handler ran on, and the next restart was clean | The program has strayed |
| 3 | An exit with 0 completed a response without a length, so no request was open and nothing was held | The request is abandoned if it was open at a payment |
| 4 | The acknowledgement that a refusal asked for also covered a transfer that was under way | It covers nothing while that request is open |
| 5 | Polls that are no payments took ids, so a refusal's id was never the latest | An id that was shown after the last payment counts |
| 6 | `?owed` came in pages, and a debit whose credit was on the next looked half made. A list of 41 entries was right, and one of 1,001 was not | The list comes whole |
| 7 | Under two `read` entries, the list suggested an id that also covered the running program's unseen debit | It suggests its last row's id |
| 8 | After the fix of 4, the next program was held, but the list lacked that debit | As for 4 |
| 9 | `--release 1 --keep PATH` loaded a finished program as ended, and ran it when it was repeated | It stays ended |

The first fix of 3 was in the guest's kernel, and left out programs that 0.6.0 had started. A second covers those, and `upgrade/test_old_exits.py` is its author's test.

Five of the finds are about what an acknowledgement or a list covers, and not about the judgement of an end.

One refusal still names a command that may not be enough. `apply --prune` asks for `--kill` for an unfinished job, and then also needs an
acknowledgement if that has paid. The manual now says so.

## The record
`test_treasury.py` puts each program under three clients, kills, freezes or moves its primary every few seconds, and ends it in ten ways: a restart, going back,
a new secret, new sizes, a restart while stopped, a release that fails, `--finish-within`, `--kill`, the program's own exit, and an abandoned request.
Its operator acknowledges only the entries of ended programs. A forged record shows that each of these checks can fail:

| Promise | Check |
|---|---|
| Nothing is paid twice | No leg is made twice, and no credit lacks its debit |
| Nothing is lost unseen | Each half transfer was on the owed list, or its call was in doubt |
| A reply is true | A transfer that a client was told is done is whole |
| A plain restart or a failover fails no request | Each failed request met a forced end |
| A request has one reply | Each is sent twice, and gets the same answer |
| The list is true | What it gives as made is at the bank |

A declared program's first plain restart under load must also succeed, or refusing everything would pass. `test_treasury_runs.py` does the like for
a job: months are applied, repeated, resized and taken back while hosts fail, and each must be paid once.

At 8446a7b1, which has all nine fixes, both ran with `--fault-seconds 70 --fault-seed 2`. The ten programs made 1,706 transfers under 166 attempts to end them, and no check failed.
Forced ends and crashes left 38 half made, and the operator was told of each. An earlier run, of one round of the ten ways each, also lost and repeated nothing.

**One check was wrong at first.** It failed `mender` for requests that were abandoned when its stopped VM was restarted. The rule allows that when the
successor reconciles, and the books were whole. That one way now excuses `abandoned`, for that program alone. A second developer (a model) checked the change.

Nine of the programs were also started by 0.6.0, and restarted under load or amid a transfer while only one host was upgraded. Three of four such runs
passed. The fourth did not end in 280 s, and its output was lost. Some of their declarations had been refused by hosts of 0.6.0, so clients probably waited for a held program.
With the declarations repeated until they were taken, the likeliest of the four ended with 280 whole transfers.

## What remains
- The list names only the latest 1,024 payments. A transfer that pauses for longer than those take is only counted, so a busy program must reconcile from the bank.
- It did not try the gateway, container images, backups, forced recovery or OAuth's tokens. Copies were tried once, with two programs that were exported amid a transfer, and were refused and held.
