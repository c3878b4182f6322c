# An image becomes a root on the operator's machine

## The problem
People have container images, and Keel took only a folder or a plain tar archive. An image given to `--root` was reported as a missing program, and
`docker export` loses the command, the variables, the folder and the port.

## Where to flatten
| Option | |
|---|---|
| On the host | Hosts would parse compressed input and JSON from clients, and a restart needs the flat tree on the client anyway, to send only differences |
| In a temporary folder | Needs root for owners, and a link in a layer could reach the operator's files |
| **In `keel`, on the in-memory volume that roots use** | Chosen. Names resolve as they will in the guest, and cannot leave. The result is a tar archive, so hosts and formats stay as they are |

Whiteouts go first, from the top down, and then the layer's files. In archive order, a marker after a file would delete that file, and a marker below
a folder that became a link would delete from the link's target. umoci 0.4.7 writes such markers, and its own `unpack` then lost `real/a` when
`linked` became a link to `real`. So the test compares with the folder that the layers were made from, and not, as it first did, with `umoci unpack`.

- `umoci insert` leaves out the archive's end. A layer's digest shows that it is whole, so layers are padded. Roots are still refused without their end.
- gzip goes through zlib and not libarchive, for its checksum: a compressed root has no digest.
- An opaque marker at the top removed `/lost+found`, so more blocks were free than at first, and the unsigned count of those used wrapped.
- Docker 25 and later write both `manifest.json` and `index.json`, and the second has been wrong (moby issues 47065 and 51389). Both are read, and Docker's own list wins.

## Whose variable is it?
A restart keeps a VM's variables. If a new image's always won, its `DATABASE=test` would silently undo the operator's `--env DATABASE=live`. If the VM's
always won, the old image's `PATH` would stay for good. So the program carries a hash of each setting that it took from its image. The command cannot be
merged so, because the operator's arguments follow the old entrypoint's. There a restart asks for it again.

The working folder and those hashes are two `KEEL_` variables that a client may set. A parameter for each would have touched the API, the request's id, the
comparison in `keel apply` and the clients; as variables they get all that as it is. A host of 0.4.0 refuses them. Its kernel would ignore the folder
if it started the program again, so that waits for level 7.

## What is refused
Scripts with an ordinary interpreter need no `exec`: `keel` puts the interpreter before them. Shells and known launchers are refused by name, which is a
courtesy: any other gets `ENOSYS` and a line on the console. A user other than root is refused, since the kernel enforces no permissions.

Roots stay at 512 MiB. A root travels as one request and becomes one checkpoint, at three times its size in a host's memory. 4 GiB needs it streamed.

## Times
Three runs each, alternately, of `keel vm create` until the VM is protected, on a local cluster with four cores. The machine's load was over 100, so these are only a guide.

| | Seconds | `keel`'s CPU seconds | Its memory |
|---|---|---|---|
| An image of one small program | 0.37 to 0.45 | 0.05 | 21 MB |
| An image of 376 MiB in 13,425 entries, with three gzip layers | 18.4 to 21.9 | 4.8 to 5.2 | 1.6 GB |
| The same files as a plain archive, with `--root` | 16.1 to 20.0 | 2.3 to 2.7 | 1.2 GB |
| A restart with the same image | 5.4 to 5.7 | 4.1 to 4.2 | 0.8 GB |
| The refusal of one with 240 MiB more (one run) | 6.7 | 6.6 | 1.2 GB |

## Tests
`tests/test_images.py` and `Layers.*`. No Docker engine was at hand: the tests make Docker's old and new forms from what skopeo writes.

## Details that the manual leaves out
A bare `ENTRYPOINT` is looked up in `PATH`, and `PATH` and `HOME` have Docker's defaults. A `VOLUME` is a folder on the VM's disk. A job or a worker takes no port from `EXPOSE`. A `--user` keeps its numbers and its `HOME` until you give it again.
