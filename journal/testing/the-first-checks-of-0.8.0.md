# The first checks of 0.8.0

Eight testers (models) worked on a machine whose load was 40 to 200, so none could judge the 3 s.

| Part | Code | Result |
|---|---|---|
| The core | 0.7.0 | Seven finds, two of them wrong answers in the guest's kernel. None lost data |
| The operator's tools | 0.7.0 | Seven finds, three of them losses in restores |
| The record | 0.7.0 | Five runs of 51 to 354 s, with 100,000 lines of clients and banks. Nothing new |
| The fixes to calls, the gateway and restores | bc4fca3e | Five finds, of which the fixes had caused four |
| The fixes to TCP, releases and the kernel | 0b630b4e | Three finds, of which the fixes had caused two. One paid twice |
| The record | 6c9cca54 | Two runs of 120 s, with 27,376 attempts and 59 faults. Nothing was lost, paid twice or answered wrongly. One VM's probes waited 3.5 s with no failover, which was not traced |
| The last fixes | 1bdc7eae | Three finds, of which the fixes had caused two. Both lost payments over TCP |
| The work on speed and limits, and the record | 3d37a0cf | Three finds, all caused by that work or left by its fixes. One paid twice, and so one of two records failed. That one also had a connection stall for 9.7 s, which was not traced. Two half-upgraded runs lost nothing, but failed on time |

**Not checked.** No tester has read the fixes for the last three finds. The changes to restores, tunnels, the store's pace and urgent copies were only read.
The first six testers' scripts mostly ran against builds without the optimizer, and few ran without their triggers.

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

- A connection to a VM's address stalled for 4.9 s and for 9.7 s in two runs of random faults, and for 8 and 9.7 s in a half-upgraded cluster whose old hosts were not optimized.
  One guess is that a next hop which is cut off stays ready for 3.5 s, and that TCP then backs off.
- A frozen next hop has no limit of age for outbound packets, so it may deliver an aborted payment as it wakes. That is from reading.
- `change_hostname` ignores a conflict for a hostname that is new to its VM, which a rebuild from an old snapshot may make untrue. That is from reading too.
