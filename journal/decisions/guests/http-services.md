# The inbox and the outlet as HTTP

## The problem
A guest needed `keel/guest.h` to get a request or to send a swap, so no existing service could run. The guest's kernel now has
sockets, and can be the other end of one. All of its state is in the guest's memory, so a half-read request or response survives a
failover with no code for it. Only the last option of each table was built; the others were ruled out on paper.

## Naming a swap
A library may time out or retry where the program does not see it. The swap goes on, so the retry must find it.

| Option | Why not |
|---|---|
| An optional name | The default would be the unsafe one |
| Equal contents are the same swap | A key that goes A, B, A, B would lose its third swap |
| Any text as the name, with the latest 8,192 remembered. This was the first draft | At 5,000 swaps a second a name lasts 1.6 s, and a retry after a longer back-off runs again |
| Numbers with one floor, as in the inbox | A thread that stalls after taking its number gets 410 for a swap that never ran, and a late retry learns nothing |
| **Numbers, with recent outcomes whole, and an interval map of verdicts behind them** | |

A program's memory survives, so a counter is the cheapest unique name that it has. Swaps that succeed in a row take one entry of the
map, so the verdict of the first is still known after millions. Only refusals and gaps use it up, and then the oldest numbers get 410.
It gave up too much: a number reused for other contents got the first swap's verdict. [program-meaning.md](program-meaning.md) has what replaced the map.

## The reply
It is the whole response as text, inside the inbox's 200. Passing the status through would make a guest's 503 look like Keel's, which released clients
retry for ever. A mark on the reply, for hosts to unpack, could be imitated by a released guest's bytes.

## The method and path
They travel in front of the body, after a mark of 15 bytes. So they are part of the digest that binds a number to its request, and no message,
stored format or device changed. A body that itself begins with the mark is wrapped once more, and a VM with no HTTP port refuses the mark. That
includes requests that were waiting when a restart took the port away, which the first version passed on.

## One connection for each request
With a kept connection, the program may close it just as the next request is written, and nobody knows whether that one ran. Here a connection costs
two byte queues, not a handshake.

## What went wrong
- The outlet answered an oversized form with 413 and closed. Go was still writing, saw only the failed write, and retried for ever. The outlet now
  shuts its side and reads on until the program closes.
- The fuzzer's first input showed that Boost 1.81's `parse_query` runs `strlen` on a `string_view`. It now gets a `std::string`.
  It also found that a status such as `010` parses, and was written back as `10`, which does not.

## Results
`KEEL_EXAMPLE_FAULTS=100 pytest tests/test_services.py -k example` passed for Go, Rust and C++: 50 failovers and 50 moves each, under 16 clients. The
fuzz target ran 635,000 inputs in 3 minutes after the two fixes.

This is the runner's CPU time for each instruction, in µs, from `/proc/PID/task/*/schedstat`. The four guests took turns, with 1,920 requests a run from
32 Python threads, which reached only 660 to 920 a second. The 32-core machine had a load of about 45, so only the ratios mean much.

| Guest | Three runs | Idle, over 10 s |
|---|---|---|
| settle, with `keel/guest.h` | 93, 93, 72 | 0 |
| Rust example | 388, 613, 482 | 0 |
| C++ example | 473, 566, 481 | 0 |
| Go example | 597, 875, 774 | 0 |

So an ordinary service costs five to ten times as much. For Go, `perf record` puts half of the runner's user time in comparing and encoding pages at each
checkpoint (`memcmp`, `close_cold`, `write_diff_patch`), and 36% in the program and the kernel together. The guess, untested, is that Go's allocator walks
through fresh pages and keeps many of them open. That is the place to begin, not the sockets.

## What is left
- A connection that the program never accepted, because it closed its listener, gets `no-response`, although that request could wait and run.
- A new program is not told the outcomes of its predecessor's open swaps, and its numbers start afresh. A service that keeps a journal in files would want both.
- Clients can set no header but `Content-Type`, and the Python client's `send` has no method or path: `call` can give them.
- Replies are limited to 16 KiB, as for any guest.
- A VM without `--http` has no outlet URL.

## Details that the manual leaves out
Keel sends the reply as soon as the response is whole, and discards whatever else the handler writes for up to 30 s. The handler can still read all of its request.
A response with no length ends when its connection closes, but is cut short if the process that writes it fails first. An exit with code 0 counts as closing each connection, unless its request was open at a payment.

If a swap's request accepts `gzip`, as most libraries' do, the first `read` of its response gives one byte. While the program has used up the VM's memory, Keel still keeps 128 KiB of
whole outcomes, and for 8,192 more whether the swap was made.

A program can use up to 32 counters for ever. They may lie in ranges that are far apart, with any gaps, or all share a
range with a fixed step, as odd and even numbers do. In that case the least common multiple of the steps may be 32 per
MiB of memory, up to 4,096. A program can also use 35 million random numbers, and 18,432 more per MiB. Further ones get 416 until a restart. They take up to 2 GiB on each replica.
