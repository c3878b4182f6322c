# A VM commits its hostnames

**Problem.** Gateways route by their own copy of etcd's records, so that payments go on without etcd. [A host that missed a change](../../bugs/clients/a-host-without-etcd-kept-an-old-route.md) paid a new key in a second VM, and let strangers in.

| Option | Why not |
|---|---|
| Bound the copy's age | An outage of etcd would stop all payments, and the bound is a timer |
| Ask every host, as revocations do | One dead host would fail every command, and a paused one still wakes with the old route |
| The VM checks each request's edition | Chosen. Every request passes the VM anyway, and its state survives a failover |

**How.** A command writes etcd, and then tells the VM by the way that requests take. A request carries the `changed_ns` of the record that let it in. The VM answers known numbers and keys first, and refuses the rest if it has a later record.
The refusal waits for a commit, after which that try can never run, so the gateway may send the request anew, even to another VM. That is why refusals wait for level 10: a holder of 0.7.0 could run the refused try.

A refused gateway asks the VM for the record. An error has no place for one but its message, which is for people. The same exchange serves the command, and the VM's own host, which each second tells it what a command left undone.

**What the first design missed.**
- A change that loosens never reaches the VM, since the stale host refuses by itself. So a 403 or 404 first reads etcd, through another host if need be, by the detour that claims already use. That also finds a hostname's next VM when the last is deleted.
- A stranger's request could wait in the inbox until a release that relies on the new authority took it. So waiting requests go back to their gateways at a change.
- Under old terms a true repeat can seem to have other credentials, so the refusal comes before `key-mismatch`.
- Waiting for the VM at a hostname's first exposure made `vm create --expose` fail on a loaded machine. No older record leads to that VM, so there is nothing to confirm, and it no longer waits.

**Bounds.** A VM keeps 4 MiB of whole records. Beyond that it keeps only the edition, the list and the lifetime, and a refused host needs etcd. A copy keeps the names for `keel trace`, and ignores the terms, which name their VM's id.
