# A service that refuses swaps, or holds too much

## Values that are too large
Another program can store any value under a guest's key. With etcd, 5,000 bytes reached the guest whole, and 900 KB blocked
all of the VM's output, since the value went into one transaction twice, as a comparison and as an outcome. The HTTP outlet
took such a value for a broken answer, and asked again for ever.

The swap is refused in any case, so the question was what to tell a guest that was built before this outcome existed.

| What the guest gets | Why not, or why |
|---|---|
| A new type of event | A guest that tests for `KEEL_OUTCOME` waits for ever |
| `found` is 2, with no data | `found == 1` reads it as absent, and `found != 0` as an empty value |
| The first 4,097 bytes | Plainly no value, but it overruns a buffer of `KEEL_MAX_VALUE` |
| `found` is 1, the data is a notice, and an unused field has a flag | Chosen. `keel_swap` refuses the notice, so an old guest can neither store it nor retry with it |

Inside the daemon the outcome is a `found` of 4,097 bytes, so no stored format changed. etcd compares the key's revision in
place of the value. Sixty values of 1.2 MB are more than one answer from etcd may carry, so a failed transaction now halves the
next, and that width outlives the token.

## Refusals
A failed `send` was routine and a failed `open` was trouble, so a bank that opened streams and refused every batch was asked as
fast as it could answer, in silence. Now only a decided swap, or an open with nothing left to send, ends a run of failures.

| Wait between tries | Why not, or why |
|---|---|
| A fixed 100 ms | Ten opens a second for each VM, however long the service has been overloaded |
| Doubling | It reaches its cap within seconds, and can double a short outage |
| A quarter of the time spent failing, from 0.1 to 2 s | Chosen. An outage grows by a quarter at most |

`Retry-After` is kept in the HTTP outlet, which refuses calls about that stream itself until then. That left the core's
errors, and the simulator, as they were. These options were compared by reasoning; `tests/test_outlet.py` checks the result.
