# Talking to etcd

## The gRPC library, or gRPC on nghttp2
Each host must connect from its own address, so that a packet filter can cut one host of many on a machine.

| Option | For | Against |
|---|---|---|
| The JSON gateway, through Keel's HTTP client | Least code | It refuses client certificates once etcd's user authentication is on |
| The gRPC library | The usual way | No public way to choose a source address. A trivial client had 37 threads on 32 cores, which is 7,400 for 200 daemons, and took 10 ms to start. ThreadSanitizer reports races inside it |
| Unary calls on nghttp2 and protobuf | No threads; the same dialling, TLS and certificate reload as everything else | About 300 lines |

The last was built. The tests pass under ThreadSanitizer with no suppressions.

## Through an election
A request sent just before an election hangs for seconds. A 100 ms deadline with a retry would cure that, but
would never succeed against a store whose disk takes 150 ms. So a slow request stays open while the next member
is asked too, and the first answer wins.

Five members (heartbeat 50 ms, election 500 ms, pre-vote), and 20 clients that each claim 20 records at one
instant. Five rounds of each case, on an oversubscribed machine; no claim failed.

| When the claims are made | Until the last is answered, ms | Requests for the 400 claims |
|---|---|---|
| All members healthy | 21, 30, 32, 35, 57 | 20 |
| As the leader freezes | 722, 772, 929, 930, 1138 | 123 to 174 |
| A second later, as in a real failover | 29, 30, 117, 128, 134 | 20 to 26 |

In the last case the election is over. What remains is 100 ms for a host that asks the frozen member first.

One test was wrong at first. It expected no answer from a minority straight after sending SIGSTOP, and got one:
on a busy machine a process runs on for a while. It now waits until the member has stopped.

## Recording a refusal in the outlet
A refused swap's outcome includes what the key held, and must be stored in the transaction that decides it. But an
etcd transaction cannot copy a value.

| Option | Fault |
|---|---|
| Store only "refused", and read the key at that revision when asked | After a compaction the outcome is gone |
| Read the key back later | It may have changed: a wrong answer |
| Guess what each key holds, work the outcomes out, and let the transaction compare the guesses | A wrong guess costs a second transaction |

The last was built; the others fail on correctness. The first guess is the request's expected value, so swaps that
succeed take one transaction for up to 60. When others keep changing the keys, the run is halved. The token has a
key of its own, compared by order, because an open that had to match the stream's whole state could be starved by
the very sender that it should fence.
