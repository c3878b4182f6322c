# A newcomer's trial of 0.7.0

Can the guide alone take a stranger to a service that pays once? A model read only the README and `docs/guide`, and wrote a shop in Python with SQLite,
an HTTPS bank with idempotency keys, and a client that repeats an order at another gateway. It ran once, on a local cluster on a shared machine.

| Trial | Result |
|---|---|
| 40 orders a second, through the primary's death and a second release | The bank had 1,332 payments for 1,332 orders, and got 4 calls twice. All 1,331 under load got the bank's receipt, the slowest after 1.1 s |
| Debian's Redis by a tunnel: 1,500 `INCR` as the primary was killed, and 1,500 as the tunnel's host was | No count was skipped or repeated |
| A Go guest that wrote 1,500 lines to a reverse tunnel as its primary was killed | Each came once, in order |

## Where it stumbled

| Stumble | Now |
|---|---|
| The guide did not say how to make a root, for Python or for Redis | It names `make-root`, and has commands for Redis, which a test runs |
| Only the tutorial showed how a local cluster gets outlets, and nothing said where their paths start | The page on outlets says both |
| The guide never mentioned `keel trace --key`, or that a request and its call have different keys | It does |
| `keel doctor`, as written, was refused for want of `--config` | The guide gives the option |
| The TCP example began with `keel dev up --reverse`, which a running cluster refuses. It used the port of Debian's own Redis, and left the guest undeclared | It uses `keel connect`, another port and `on-exit` |
| "No tunnel is open" named no remedy | It names the command |
| A restart with only `--root` was refused, though unnamed settings stay | The message and the guide say that `--program` is always needed |
| Redis was said to be waited for "to ask for input", and `keel vm show` gave `sha256 -` after a restart | Both are reworded |
| `keel dev kill` answered only `fault 1` | The tutorial explains it |

## The package

`tests/systemd/run` had no check of `keel-tun@`, and now reaches a guest at its address through the units. That check failed at first: the container has no udev,
so its `/dev/net/tun` had the mode 600, and `keeld` logged that it could not open it. The test now sets the mode as udev would, and the guide mentions it.
`keel doctor` does not look at that mode.
