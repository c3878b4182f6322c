# Finding every host without the lease store

`keel cert revoke` waited for the hosts that one host listed as up. With the lease store down that list is the host's address book, which learns of a new host
at its next listing, up to a minute later. So the command exited 0 while live hosts still served the certificate. `keel audit` and `keel events` skipped the
same hosts without a word. A listing that took over 150 ms had the same effect, with no error shown. And a host that the others could not reach counted as
down, although clients reached it.

| Option | Verdict |
|---|---|
| Fail while the store is down | A revocation is needed most during trouble, and it does spread |
| Wait long enough for the gossip | Proves nothing, and names nobody |
| Add the profile's hosts | A profile may name only a few, and is older than a new host |
| Ask each known host whom it knows | Not enough alone: the newest host knows all the others, and none knows it |
| A new host serves nobody until another has acknowledged it | It closes the last gap, but a lone survivor could not take an operator's commands |
| **The profile, asking each host, and a new host introduces itself** | Chosen. The introduction is a header on the exchange of revocations, which older hosts ignore |

`GET /v1/hosts` surveys the cluster, so asking every host for it would cost the square of their number in messages. `peers` reads only the address book.

One gap is left. A host that is in no profile, and that has reached no other host since it joined, cannot be named by anybody while the store is down.
It holds no replica, and learns of the revocation from the first host or store that it reaches.
