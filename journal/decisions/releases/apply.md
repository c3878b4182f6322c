# Declaring VMs, and rolling a program out and back

## The problem
Changing the program of 4,000 VMs meant a shell loop over `keel vm restart`, with no plan, no pause and no way back.

## Who runs a rollout
| Design | Why not |
|---|---|
| The controller, from a goal in etcd | It would need the program's file, and etcd takes 1.5 MB a value. A bad rollout would also go on with nobody watching |
| **The command** | Chosen. It compares the file with what it finds, so a repeat goes on where the last one stopped |

## The way back
This was the first design. [rollouts.md](rollouts.md) says why the cluster now keeps the release instead.

A restart already keeps the old program if the new one fails before it is up. The hard case is a crash at the first request, when the old code is gone with the memory.

| Design | Why not |
|---|---|
| Keep the old memory beside the new | The disk and the stream have moved on, so it could not be resumed |
| Keep programs in the cluster | Files of up to 512 MiB on three racks, with their own repair and deletion, for a rare event |
| Keep the old file in each VM's state | 4,000 copies on three replicas each |
| **Keep them in a folder beside the declarations** | Chosen. The command refuses a restart that it could not undo, so a missing file is found before the harm |

The folder also notes each VM before it is changed. Without that, Ctrl-C between a restart and its crash would have left that VM looking "as declared", and the repeat would have gone on with the rest.

`vm restart` abandons requests that are open after 5 s. A longer wait would only have held new requests past their 15 s, so a rollout asks the restart to give up instead, and tries again.

## Comparing
A digest of each VM's settings in the listing would have made the plan one request. But it could not say what differs, and would have shown a digest of the secrets to the read-only role.
The command reads each VM instead, 32 at a time, and the digest of secrets is given only to a caller that brings a salt.

## Selectors
No name contains `=`, so a selector stands where the name does. An option would have made `VM` optional, and `vm restart -l app=x -- first` would have taken the guest's first
argument for it. The command runs once for each VM in a forked process, so every command, present or future, has selectors without knowing it.

## At 4,000 VMs
One run, on `keel dev up --hosts 40` in tmpfs, with 8 MiB guests. It had 20 cores, shared with other work at a load average of 100 to 160, so the times are upper bounds.

| | |
|---|---|
| Creating them with `keel apply` | 210 s. 500 took 9 s on 10 hosts, and why the larger run was slower for each VM is not known |
| Applying the same file again | 3.7 s |
| A rollout, with `--watch 1` | 36 s. All 6,795 requests sent meanwhile got 200 at their first try, the slowest in 0.53 s |
| A program that crashes at its first request, until the first VM was back | 3.1 s |
| `vm list`, `top`, `trace`, `audit`, `cert revoke` | 0.35, 0.41, 0.05, 0.20 and 1.1 s |

## Growing
A guest's page table, frames and stack are laid out for its memory's size, so a running guest cannot be given more. The record's sizes rise at once, and the
state image says which sizes the guest was loaded with. That changes in the same checkpoint as the program, so a failover between the two steps starts the old guest as it was.

Export, delete and import would have needed no change to the protocol, but has a moment at which the VM exists only in a folder.

It was a wrong guess that the store's index could do without sizes, since every page is checked before it gets there. Simulator seed 724 showed why it needs them: a damaged leaf makes all
of its pages lost, those beyond the image too, and no copy ever repairs these.

A replica still refuses a page beyond its own stored sizes, so no disk holds data that a rebuild of the lease store would cut off. One that missed the announcement asks for the record when
something does not fit. The file system of a VM with a root would need `resize2fs`, which is a program and not part of libext2fs, so such a disk cannot grow.
