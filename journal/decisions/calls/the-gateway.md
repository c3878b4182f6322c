# The gateway

## The problem

A client had to have a Keel certificate, choose a name and a number, and take the program's response out of the body of a 200. Its own headers,
`Authorization` and `Idempotency-Key` among them, were dropped without a word. No browser, curl script or load balancer could be pointed at a VM.

## Where an exposure is kept

| Option | For | Against |
|---|---|---|
| In the VM's record, with an index by hostname | A rebuild of the lease store brings it back | Two keys that can disagree. A certificate authority would ride on every claim and announcement. Hosts that are not members hear of no change |
| One record for each hostname | One swap decides whose it is | A rebuild loses it, and hosts must poll |

The second was built. Hosts poll one small key, and list the records only when that has changed. A hostname that a host does not know causes a poll
at once, which all such requests share, so a new exposure works everywhere when its command returns. Each host keeps a copy in a file and writes back what
the store lacks, which answers the rebuild. Records are ordered by the time of their change, since a counter would begin again in an empty store.

The keys' lifetime counts from the deletion of the VM, and not from `unexpose`. A host that is cut from etcd goes on serving from its copy, so only the deletion bounds
when the last key was taken. Counting from `unexpose` would have needed a limit on the age of a copy, and with it an outage whenever etcd is down for longer.

## One identity for a request

The router gives up after 15 s, so the gateway sends again, with the same name, number, body and VM id. The name has the host's life in it.

Without a list of awaited numbers, a few replies of 1 MiB would push a fifth out of the VM's memory, and a failover would then answer "may have run". Each request carries
the whole list of its name, which for 2,000 open requests is 16 KiB. So open requests are shared among names, 32 to each. One name with many sessions was the first plan, but
its floor could then pass a request that was lost on the way and that no later list mentioned.

A keyed request at first had no number, since its key names it. That was wrong: once a 429 has freed the key, a late copy inside the cluster would run.

## Through the guest's kernel

The host writes the very text that the program reads, so the rules for headers are in code that an upgrade replaces. The mark before the text reads as an empty
method to the released kernels, which refuse it without running anything. So no host needs to know which kernel a VM has.

An event holds 64 KiB. Pieces would let a checkpoint fall between two of them, after which the kernel has half a request and the new holder has none. One call that takes all or
nothing needs no such state. It needed the ring of inputs to grow from 256 KiB to 2.1 MiB, which light traffic does not touch.

That call first had the same number as another that was added at the same time, in a different list. Nothing failed to compile, and no HTTP service took any request.

The gateway does not trust the kernel's framing, as a guest can overwrite its kernel, and a load balancer sends many clients down one connection.

## The server

Beast's own server would have left `src/net` alone, but would have been a second one to keep right, and without handshakes on other threads. The existing server
got about 60 lines: the fields in their order, a head that the handler writes, and callers with no identity. A certificate is asked for by the TLS server name, so that browsers show
no dialog elsewhere, and is judged by the request's `Host`, so that naming another server gains nothing.

## Room that had just grown

`keel vm expose` first gives a VM room for keys. A key that came in the next few milliseconds was refused as if the room were full: in four of five runs on busy cores. The first
guess was that the table learned its size late, which was true and did not cure it. The holder's replica also takes a new size only at its next tick. A key now waits while the record has more room than the replica.

## Figures

These are only for finding the way. Three hosts, etcd and the clients shared four cores of a machine that was busy with other work, the disks were RAM, and each of three
alternating runs of `harness.gateway_bench` took a second. They are medians in milliseconds, for one client at the primary's host.

| Request | Inbox | Gateway | With a key |
|---|---|---|---|
| 100 bytes, echoed | 1.14, 1.07, 1.35 | 1.42, 1.30, 1.16 | 1.33, 1.26, 1.31 |
| 60,000 bytes | 4.8, 3.8, 5.2 | 6.5, 4.6, 5.7 | |
| 1 MiB | | 49, 47, 56 | 50, 58, 68 |
| A payment: a swap for the inbox, and a call for the gateway | 2.4, 3.1, 4.6 | | 3.1, 4.9, 6.5 |

In a quieter minute, one run gave 0.696 for the inbox and 0.691 for the gateway, and with 64 clients 9,260 and 9,405 requests a second. So the gateway's own share is within the noise.
The gateway and a call together added 0.8 to 1.9 ms, against a goal of 1, and 64 callers of a 200 ms service made 236 to 267 calls a second, against 300. Both need a quiet machine and longer runs.

The extra for 60,000 bytes may come from awaiting the reply, which the benchmark's inbox client does not do. That was not profiled. A large request was at first copied three times
in the guest's kernel, and is now copied once. The machine was too uneven to say what that gained.

## On an idle machine
`harness.gateway_bench --only payments --runs 3 --seconds 4` on ba0bdc3a, with 32 cores and the stores in RAM. Each cell has the three runs.

| | The inbox and the bank protocol | The gateway with keys, and an HTTP outlet |
|---|---|---|
| One client's median, ms | 2.10, 3.42, 2.61 | 2.31, 2.12, 2.41 |
| 64 clients' median, ms | 23.2, 21.1, 20.5 | 24.5, 23.6, 25.4 |
| Their payments a second | 2,660; 3,012; 3,085 | 2,519; 2,668; 2,494 |
| The same at a bank of 200 ms | | 300, 300, 296 |

So they add under 1 ms for one client, and 1.4 to 4.9 ms for 64 that keep the VM busy. The goal of 300 calls was met in two runs of three.

## Details that the manual leaves out
A change of routes reaches each host within a second, or when that host next reaches the lease store. `vm expose` changes only the settings that it names, while an apply file gives all of them. After `--no-client-ca`, repeats of earlier keys get 422. Each host counts a deleted VM's key lifetime only while it runs. If the new VM has the old one's name, the hostname keeps its `--client-ca` and credential headers.

A request whose caller has
closed its connection, or reset its stream, before the host passes it on is dropped. A repeat's multipart body may have new boundaries. No caller can take all of the room for keys. One, known by its address and credentials, leaves free an eighth of what it has, and all from one address a sixteenth.

| Credential | Which |
|---|---|
| A certificate | Its issuer and subject, so it can be renewed. If the subject has no common name, its alternative names too |
| The usual headers | `Authorization`, `Cookie` without the cookies of well-known load balancers, and any whose name has a word such as `auth`, `key`, `token`, `secret`, `session`, `user`, `account` or `tenant`. Not those that change between tries, with a word such as `signature`, `nonce`, `timestamp` or `request-id` |
| `--credential-header` | Each that was named when either the first request or the repeat came |

Some proxies sign a token anew for each try. Keel cannot check a signature, so by default it allows for that only if all of these hold:

- The request also has an `Authorization` header or an API key, which stays the same.
- The token's header has a word such as `assertion`, `proxy` or `forwarded` in its name.
- The token is a JWT whose claims stay the same, apart from its times and `nonce`. If it has a `sub`, then `jti` and Microsoft's `uti`, `aio` and `rh` may differ too.

A copy, a VM that was recovered by force, and one that took its hostname with `--accept-repeats` never give `Keel-May-Have-Run: false` for a key, since they may have missed one. Only `no-http-port`, `busy` and `unavailable` can. A request whose headers cannot be read counts as having a key, and one that only reads counts as having none. In `/readyz?serves=`, the hostname can be empty if only one VM is exposed.

| A request's key | Then |
|---|---|
| Is new | It runs, and the key is kept with the reply. A reply which shows that nothing was done frees the key |
| Is kept, for the same request | It gets that reply, or is told that the request may have run if the program ended first |
| Is open, for the same request | It waits for the first |
| Belongs to another request | It is refused with `key_mismatch` |
| Is new, and the room is full | It is refused with `keys_full`. No key is forgotten early |
| Is new, and the inbox is full or closed | It is refused with `key_unused` |

Only the last lets a gateway say that nothing has run. It waits for a commit or the lease, since a primary that has been replaced does not know its successor's keys.
A VM whose record may have a gap refuses without that reason.

## One rule, one place
A review found three classes that hold back repeats, two tables of keys and two lists of credentials.

| What | Now | Why no further |
|---|---|---|
| Credentials | `wire/credential_names` has the words for the gateway and for calls. A call's 401 now also counts as about its own credentials where the header's name says secret, password, credential or JWT | It keeps two tests for balancers' cookies. Stored prints of calls rest on the looser one, and that would let the gateway show one caller's reply to another: it takes NetScaler's `NSC_AAAC`, a login, for a balancer's |
| Keys | Both lie in a `Table`, and age by a `KeyClock` | Their records differ, and are stored: a request's holds its reply, and a call's has 32 bytes. So do their ways to make room |
| Repeats | Unchanged | `Lobby` is on the primary, and judges. `Router` is on the host that was asked, and spares the link between them, so neither can do the other's work. `Courier` could leave its part to `Router`, but its repeats would then each take a number and a place at the VM, and `gateway_test` and `KeyedRequest.ItsRepeatsBringOneReplyOverASlowLink` each pin one of the two |
