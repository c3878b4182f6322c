# Whose a client's name is, and names that are used once

## The problem

Version 0.1.0 took a client's name from the URL and never compared it with the certificate. With two certificates for one VM,
west could send to `/inbox/east/2`: it used up east's number, got east's reply by repeating a request, and with number
2^64 − 1 raised east's floor for good. The table of names held 4,096 and never let one go, so 5,000 jobs with a name each left
every new client with 413, the operator too. `tests/test_clients.py` shows all of this on that version.

## Ownership

| Design | Why not |
|---|---|
| The name must be the certificate's | One certificate with a name for each process is the documented use |
| Each certificate has its own space of names | A request recorded before the upgrade has no certificate, so its repeat would run again. The guest would see one name for two clients |
| The owner is the key, or the certificate's fingerprint | Renewal makes a new key, and would lock a client out of its own open requests |
| **The first role and name to use it** | Chosen. The authority already vouches for exactly these, also after it is replaced |

Operators and hosts get no exemption, since an operator's `vm send --client east` would raise east's floor like anyone's.
`vm assign` is for the name that went to the wrong owner. Without it the only remedy was `vm forget`, which lets numbers run again.

**When the claim is made.** Claiming when the guest takes the request was the first idea, as that is when a request is recorded.
But the loser of a race would then be refused on the strength of a queue in memory. So the claim is recorded at admission,
and a refusal waits for its commit like a reply. It rides with the guest's next epoch, or gets a checkpoint at the next tick.

**Old names** go to the first holder whose request is admitted, or who repeats a recorded request with its body. A wrong
guess at a number claims nothing.

**The default name.** Every `keel vm send` used the name `keel`, so a second certificate would have been refused.

| Design | Why not |
|---|---|
| The command derives its default from the certificate | `--number N`, repeated across the upgrade, lands under a new name and runs twice |
| It falls back to such a name after a 403 | The same, for whoever comes second |
| **The VM keeps `keel` apart for each owner** | Chosen. What 0.1.0 recorded under it is looked up first, for everybody |

**Other ways to disturb a neighbour.** One memory of 8,192 replies let west's traffic turn east's retries into 410. Evicting
from the largest owner was rejected on paper: 8,192 certificates used once would squeeze a busy one down to a single reply.
Each owner now has the whole old allowance, and the VM four times that. The 2,048 open requests could not grow in the same way, because a
guest may have sized a table by that number, so the last eighth is reserved once a second owner appears. A host's own limits,
on connections and on requests waiting to be routed, are still shared by all certificates.

## Names that are used once

With bounded memory, "no old number runs again" and "any new name may start at 1" cannot both hold for ever: telling `job-7/1`
from a repeat of it takes the set of all past names. The first must hold, so the second holds for 100,000 names.

| Design | Why not |
|---|---|
| Forget idle names | A late repeat runs again |
| A Bloom filter of retired names | It fills, and then refuses new names at random, whatever their numbers |
| One floor for the VM | One certificate's 2^64 − 1 shuts out everybody |
| A floor for each owner, retiring the least recently used | An owner's single mistaken number shuts that owner out in the end |
| The same, retiring the lowest floors | A quiet client that counts from 1 is the first to go, and comes back to a floor from the clock |
| **The same, retiring from a quarter of the way up** | Chosen. Both kinds of outlier stay, and numbers from the clock never meet the floor |

What is given up: a retired name can be claimed by another owner, whose requests are then its own. A name that was assigned
away and later retired leaves its floor with the new owner only. An owner's floor, about 100 bytes, is kept for good, but only one that
once had 1,024 idle names has any.

## Cost

The inbox and journal alone, for 300,000 requests with 13-byte replies. These are the ranges of three alternating runs on a
32-core machine with a load of 30.

| Version | Names | µs a request | Longest step, ms | Loading the state, ms |
|---|---|---|---|---|
| 0.1.0, one flat buffer | 1 | 0.7 to 1.0 | 1.0 to 1.7 | 0.4 to 0.5 |
| Ordered maps keyed by name | 1 | 1.7 to 2.3 | 2.5 to 4.5 | 2.7 to 5.5 |
| An array of slots | 1 | 1.3 to 2.2 | 1.4 to 2.2 | 1.7 to 1.9 |
| Ordered maps keyed by name | A new one each time | 14.9 to 15.7 | 123 to 129 | 56 to 58 |
| An array of slots | A new one each time | 4.6 to 5.0 | 37 to 42 | 27 to 30 |

The maps were built first (commit 9c6b32e), on the guess that 100,000 entries cost little. The longest step is the snapshot, on the
thread that commits, and it spent its time chasing nodes. With a full table the image has 5.6 MB of names, and a snapshot comes
once in 11 MB of events. That pause is why the table is not larger.

## One convention for numbers

`keel` counted microseconds and the Python client nanoseconds, so after Python had used a name, `keel` was below its floor. Only the
smaller can move, so `keel` now multiplies by 1,000. That passes 2^53, but sixteen digits and three zeros survive a JSON reader
that prints the shortest form of a double. Multiples of 32,000 would be exact as doubles too, but would make two commands
that start together 32 times likelier to share a number.

## Details that the manual leaves out
An assigned name that the VM does not know may have been retired,
so it starts above every retired name's numbers. A renewed certificate keeps its names. If the VM's name has been used before, `keel vm send --number`
is refused until you add `--tag .ID`, since the earlier VM may have run that number.

An eighth of the inbox is kept for certificates with few requests. The replies that all names share equally cover up to 256 of each one's latest, until 262,144 later replies. A VM that is another's caller never loses its awaited replies, and a gateway does so only after 10 minutes.
