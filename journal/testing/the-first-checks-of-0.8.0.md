# The first checks of 0.8.0

Six testers (models) worked on a machine whose load was 40 to 200, so none could judge the 3 s.

| Part | Code | Result |
|---|---|---|
| The core | 0.7.0 | Seven finds, two of them wrong answers in the guest's kernel. None lost data |
| The operator's tools | 0.7.0 | Seven finds, three of them losses in restores |
| The record | 0.7.0 | Five runs of 51 to 354 s, with 100,000 lines of clients and banks. Nothing new |
| The fixes to calls, the gateway and restores | bc4fca3e | Five finds, of which the fixes had caused four |
| The fixes to TCP, releases and the kernel | 0b630b4e | Three finds, of which the fixes had caused two. One paid twice |
| The record | 6c9cca54 | Two runs of 120 s, with 27,376 attempts and 59 faults. Nothing was lost, paid twice or answered wrongly. One VM's probes waited 3.5 s with no failover, which was not traced |

**Not checked.** No tester has read the fixes for the last eight finds, the change to stand-ins' seats, or run the store's new sweeps. The fixes' costs have not been timed.
Most testers' scripts ran against builds without the optimizer, and few ran without their triggers.

## Leads

These were judged by reading, but for the first.

| Lead | Verdict |
|---|---|
| A host that has missed `unexpose` or `--client-ca` still replays stored replies | [A tester showed it](../bugs/clients/a-cut-off-host-replays-a-stored-reply.md) |
| Headers that `Connection` names, such as Java's `HTTP2-Settings`, reach the bank, and count when a retry is compared | True. At worst a retry gets `key-reused`, and is not sent |
| A call's trailers become headers, and `Transfer-Encoding: gzip, chunked` loses its label | True. The second needs an outlet with no credentials to hide, and a service that uses a coding which Keel has not offered. The status is right, and the body is gzip |
| `keel vm cp` gives a file a new inode, so a program that has it open goes on writing to an orphan | That is how the program sees all of a copy or none. The manual now says so |
| Some decoders of records take `bad_alloc` for bad input | Only runners have a limit on their address space, and they decode no records. It would take a host that does not overcommit |
| A listed call that was made, and whose response was dropped, can no longer be fetched from a bank with keys | It gets `already-made`, which is true |
| An heir that gets its original's labels may be listed by `keel apply --prune` | True, as of a restored VM with a suffix. The plan shows it, and the runbook says to put its name in the file |
| A change of rules that is pending in a VM's state may also apply to an imported copy | Those are the rules of the copy's own release, and it has no connection until `accept --calls` |

## Not traced

- `tests/independent/test_promises.py` failed once on 26014cdd, and had passed on 0b630b4e. In its window for an export and import, just after a wiped host had restarted,
  two VMs answered nothing for 3.2 s with no failover. Nothing was lost or repeated. Replies from every host came in clumps, so the test's own client may have stalled. That is a guess.
