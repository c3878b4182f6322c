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

## Leads that nobody has followed

- Headers that `Connection` names, such as Java's `HTTP2-Settings`, reach the bank, and count when a retry is compared.
- A call's trailers become headers, and `Transfer-Encoding: gzip, chunked` loses its label.
- `keel vm cp` gives a file a new inode, so a program that has it open goes on writing to an orphan.
- Some decoders of records take `bad_alloc` for bad input.
- A host that has missed `unexpose` or `--client-ca` still replays stored replies for known keys.
- A listed call that was made, and whose response was dropped, can no longer be fetched from a bank with keys.
- An heir that gets its original's labels may be listed by `keel apply --prune`.
- A change of rules that is pending in a VM's state may also apply to an imported copy.
- `tests/independent/test_promises.py` failed once on 26014cdd, and had passed on 0b630b4e. In its window for an export and import, just after a wiped host had restarted,
  two VMs answered nothing for 3.2 s with no failover. Nothing was lost or repeated. Replies from every host came in clumps, so the test's own client may have stalled. That is a guess.
