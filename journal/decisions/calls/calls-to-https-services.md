# Calls to services that nothing fences

## The problem

A swap is exactly once because its receiver takes a fencing token. Banks' own interfaces take HTTPS and, at best, an idempotency key that they keep for
a time. So no real bank could be reached. A call also differs from a swap in having no order, and in being up to 1 MiB each way.

## Who judges a retry

| Option | Verdict |
|---|---|
| The guest's kernel, as for swap numbers | No. A call in doubt must outlive its program, and a successor's retry must meet it. A kernel also outlives the release that loaded it, so a wrong rule could not be mended. The simulator runs no kernel |
| The holder, with a second owed list for calls | No. Restarts, holds, acknowledgements, status and the alert would all be written twice |
| The holder judges, and the kernel's owed table has calls as it has swaps | Chosen. The kernel tells the holder four things: made, unattended, attended and consumed |

"An equal call is refused while the first is owed" cannot be taken to the letter. A loop that posts the same body twice has read the first response, but has
not blocked, so that outcome is still owed. And 64 callers with equal bodies would be refused at random. So the refusal needs the caller to be gone. One that
keeps its connection open and never reads counts as gone once all threads have blocked with the response unread. That needs no timer.

Headers do not count in equality. A library's retry may have a new date or trace id, and a false 409 is the safer error.

## Who may send

Committing "about to send" before each attempt would cost a second commit for every call. Instead the checkpoint that has the call also names its
sender. A successor must then doubt every open call without a key, even one that never left. Only a takeover, or a key that has aged unsent, costs a second commit.

For a planned move, waiting until the attempts had ended would keep the guest stopped for as long as the slowest bank takes. So attempts outlive their
primary, and their host reports each to whoever holds the VM. The heir treats a report as it does its own attempt. An heir that moves on reports
in turn. A late report for a call that is already in doubt only informs the operator, since the program has had its 504.

## A key's age

| Option | Verdict |
|---|---|
| Wall clocks | No. One clock that is behind resends a key that the bank has forgotten |
| When the successor's replica stored the checkpoint | No. A replica that lagged would take an old call for new |
| Readings of each member's monotonic clock, from before the checkpoint | Chosen. They come with heartbeats' answers. A clock is named by the machine's boot, so restarts of daemons lose nothing |

## Responses and the state

1,024 responses of 1 MiB do not fit the state image. So a response stays in the holder's memory until the guest takes it, and then only one that a key
can fetch again is stored. A stopped VM stores as many as fit, and a move passes on the rest.

## The sender

The cluster's own HTTP client merges repeated headers, has no `HEAD`, needs TLS 1.3 with a client's certificate, and cannot check a lease between its
handshake and its write. So the sender has its own pool, on the same TLS streams and Beast's parser. It keeps an idle connection for only a second by
default: a request that meets the server's close is in doubt with no fault at all.

## Figures

From one run on a busy machine, with four cores for the hosts, a Python client and a Python receiver, and disks in RAM. They only show the way.

| | |
|---|---|
| Median of a request with no call, and with a small one | 1.8 ms, 2.0 ms |
| With 1 MiB each way | 40 ms |
| 64 callers of a receiver that takes 200 ms, 1,920 equal calls, handshakes included | 280 a second, of at most 320. None was refused |

## What went wrong

- The storm's sum of open tickets found a real fault, which every scripted test had passed. Releasing a caller that had gone, before its call was
  rewritten, dropped its ticket from the index. Its answer then stayed in the state, and was given again after each move.
- The storm of planned moves first used the nemesis's drain, and found calls in doubt. That fault crashes the host after a random time, without
  `ok-to-stop`, so the doubts were right. The test now drains as an operator does. Another stops hosts, after the daemon's own wait or once `ok-to-stop` agrees.
  The storm of failures keeps that fault.

## Details that the manual leaves out
In any response, a `Location` under the outlet's `url` is rewritten to lead through the outlet, so the program's
client can follow it. Any other becomes a whole URL, which a guest cannot reach. Once a client has followed a 307 or 308 with its
key, a retry at the first path counts as a retry at the last.

A body without a length that ends without TLS's `close_notify` is no outcome. After an outage, the first
payment that succeeds ends the others' waits. After a crash, an open call without a key gets its 504 within 1 s of its host's last sign of life, or a quarter of a second after a slower failover. Other requests are served meanwhile. Keel judges each call
once, when the program makes it.

A refusal counts as read, for a 408, 429 or 5xx, once the program has read its status. A response that is no longer kept is fetched again only at an outlet with keys, in the first half of the key's lifetime, and if the retry's `varying_headers` are the call's. A retry that is sent after a refusal gets a new id, so the list can show both `answered` and `made` for one key. Keel's own `in-doubt`, `too-large` and `already-made` are owed like any response.

`key-reused` is no 4xx, since it may answer a retry, with new credentials, of a payment that has been made. The headers that a retry may change are those that libraries
set anew for each try: `Date`, `User-Agent`, and timestamps, signatures, nonces, timeouts, retry counters, and trace and request ids.
In `Authorization` and `Cookie`, all counts but a signature's own parameters and the cookies of well-known load balancers.

A program may read its responses late, and in any order. Those over 8 KiB wait at the host while they would take much of its
memory. The keys of calls that have run take up to 2.25 GiB on each replica. Without keys each call has its own connection, even with HTTP/2, since one reset would leave them all in doubt.

Resolving a call as `not-sent` is always refused while a host that may have sent it is neither back nor declared lost, if any attempt got 2xx or 303, or if another VM has answered the call or has it open. It needs `--without-proof`
where Keel may have missed that the call ran:

- An attempt got a 3xx other than 307 or 308, which can follow the work.
- A host that may have sent it has crashed or is lost, and never reported the attempt.
- It was open or in doubt at an export or a forced recovery.
- It was for another VM. That VM can forget a call in a forced recovery, and its program can go on with one after `keel vm abandon`, or after it has closed the connection.

If the program never read the 504 of a resolved call, the call stays on the owed list,
with the outcome that you gave it, until you acknowledge it there. A call that is no payment and is given up gets 504, and nothing is listed.

Each of `headers` is a credential, unless it is `public`, or is a text that only describes the request, such as
`Accept`, `Content-Type`, `User-Agent` or a name that ends in `-Version`. If a response quotes a credential or a word of it, unencoded and
of 8 or more characters, the program gets asterisks in its place. So an outlet with credentials asks for responses that are not compressed.

After a forced recovery or an import, a VM may have forgotten even that it was given an outlet, or that another VM called it, which is why every such VM is held. Only a copy whose original runs in this cluster, and has had no call and no restart since the export, is spared. Two or more silent hosts may still run a VM if it or its original was recovered by force, or the original's name has been reused.

A process remembers each name's last addresses. A new connection uses them at once, while the name is looked up again in the background,
so a dead name server delays only the first. The addresses are tried in turn, and one goes to the back if its handshake fails or it answers 502, 503 or 504.
