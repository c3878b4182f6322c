# Exports from a full store

## The problem
An export copied the replica into a temporary file, and refused to leave under 1 GiB free. But a store grows to twice its pages, placement lets the pages take
half the disk, and the store leaves at most 256 MiB. So a host at its allowed capacity could export no VM at all, once its guests had overwritten enough.
`tests/test_export_room.py` shows it with 200 MiB on a disk of 500.

The file was there for a reason. A view of the index keeps every segment that a sweep frees from being reused, for all of the host's VMs. A view could
be held for as long as the disk takes to read it, but not for as long as a client takes.

## Options
Only the last was built. The figures for the others are estimates from the sweeper's constants.

| Option | Why not |
|---|---|
| A smaller reserve than 1 GiB | The copy is as large as the VM, and no such room exists |
| Have the store shrink first | Pages of 40% and their copy leave the store no slack, and cleaning costs most exactly then |
| Stream from one view | A full store has about a tenth of the disk to spare, and writes 2.4 bytes for each one logged. For a VM of 40% the client must be ten times as fast as all of the host's writers together, or commits stop. An idle VM's export would stop its neighbours |
| Send pages again as they change, as a live migration does | It ends only if the client outruns the guest. It changes the stream, which promises each page once and names its checkpoint first |
| Let sweeps move a view's pages too | The view shares most links with the replica. Either sweeps copy them twice, or they must learn about sharing |
| **Move to a new view after each sweep** | Chosen |

The index has every page's checksum, so two views can be compared without reading a page. A page that is alike in both can be read from the newer one. The
others are sent at once, which the stream allows since it promises no order, and the old view is then dropped. The client need only keep up with this VM's
overwriting of pages that are not yet sent, and that rate falls to zero as the export goes on. Copies between hosts already trust these checksums in the same way.

A slower client used to work on a disk with room, and still does: the pages that come early wait in memory, and then in the file. Only with no room and a
slow client does something have to give. Checkpoints wait first, since the other two replicas can commit, and after 10 s the export is ended.

## What it costs
Each move reads the VM's remaining leaves twice, 8 MiB for each GiB. On a host that sweeps without pause, moves could follow each other for ever, so a step that
finds little changed also sends one ordinary leaf. An error in the middle of a stream cannot carry a message, so the answer's head waits for the first 16 MiB,
and later errors are in the host's log.

## Details that the manual leaves out

Digests and exports read the images as of one checkpoint while the VM runs. An image's digest is the sum, modulo 2^64, of the checksum of each page that is not zeros, seeded
with the page's number.

An export goes at its client's pace without holding up sweeps (exporter.h). Pages that the guest overwrites meanwhile wait in memory,
and then in a temporary file. With no room for that it still works, if the client reads as fast as the VM writes. It fails only once checkpoints have waited 10 s for its segments.
