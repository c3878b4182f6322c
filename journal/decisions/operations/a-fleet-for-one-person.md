# Finding a payment, and one VM for each member bank

## The problem
A trial as a new user lost nothing and still failed. A payment could not be found by its key. A group of VMs could not be exposed, so 200 VMs took 200 tables,
and a batch never spanned tables, so their rollout took 20 minutes. The status stayed green while a payment was stuck.

## Finding a key
| Option | Cost | Chosen |
|---|---|---|
| An index of keys in the lease store | A write to etcd for each payment | No |
| Search the hosts' event logs | They have no keys, and a key outlives them | No |
| Ask each VM, which has its keys in its own pages | One request for each VM, and only when someone asks | Yes |

A VM that is silent for 3 s is `unknown`, so that a paused one holds up nobody. Attempts are kept only in the primary's memory: in the checkpoint, each would cost
a commit, and they decide nothing. So a failover forgets them, and a call's age begins again.

A long path is left out, not cut. Secrets are hidden by their whole value, and half of one would have shown.

## Batches across tables
A table's first VM is still watched before its others, since a table can have a mistake of its own. But it goes alone only if its program is new to the rollout.
So 200 tables of one program go as one VM, and then in full batches.

The plan asks a host to place all new and grown VMs as the controller would. It holds no room: a reservation would need its own expiry, and each create is checked anyway.

## Outlets that differ
Hosts compare digests in their status. Credentials, paths and timeouts are left out, since these differ rightly, or for the length of a rotation.

## The rehearsal and the health path
gunicorn listens before it loads its application, so a release with a missing import passed its rehearsal and replaced a good one. The rehearsal now asks the health path.

A rehearsal reaches no bank, so a health check that calls one must fail there. The first rule excused any answer after a call. That was too narrow:
gunicorn closes the connection when its application lets the refused call's error through. Now a program that has made a call is excused, since it has loaded.

## What went wrong
`KEEL_VM` first counted towards the limit on arguments and variables. A program that was just within the limit would no longer have loaded.

## Figures
One run, with 200 exposed Go services on six hosts of one machine, on 24 cores and with data in RAM. A payment that was stuck in one more VM was found by its key in 0.10 to 0.11 s, three times.
A rollout with `--batch 20` took 61 s, most of it the watch of 5 s after each batch. All 15,548 requests that came through the gateway meanwhile got 200.
On the fleet of 4,000 VMs, a search for a key that none had took 5.7 s.
