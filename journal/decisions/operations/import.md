# Importing an export

## Getting the pages in
| Option | Why not, or why |
|---|---|
| One first checkpoint, as for a program | A checkpoint is held in memory, and a VM can be 320 GiB |
| Write one replica's images, and let the others copy | A second way into the store, and a crash of that host loses the upload |
| Ordinary checkpoints of 4 MiB, cut by the primary | Chosen. They are replicated and failed over already, and a count in the device state makes each safe to repeat |

A VM with 2,014 MiB of incompressible memory took 4.9, 4.4 and 4.6 s to export, and 18.4, 21.1 and 13.8 s to import, on a
`keel dev` cluster in tmpfs, on 14 busy cores of an AMD EPYC. Parts go one at a time; several in flight is untried.

Inbox tickets come from the generation, so a copy starts above the export's. The first test of an export found that images
trail commits by up to 80 ms; an export now waits for them.

## The problem: a copy pays twice
The first design took the outcomes of open swaps from a file, and left the rest to a warning. Two runs showed that to be wrong.
A VM was exported, swapped again and was restored, and a client's repeat was paid twice. And `--send-undecided` without a file
had 12 of 12 open swaps decided twice. Both are now tests in `tests/test_import_repeats.py`. The options below were judged by
reasoning and by those tests; none is a matter of speed.

## When may a copy run?
| Option | Why not, or why |
|---|---|
| Keep the original's stream | The copy would fence a live original, and a second copy the first |
| Refuse the requests that the original answered after the export | The service knows swaps, not requests, and a guest's timer needs no request |
| Check at `vm start` that the stream is not ahead | My first guess. A stopped original that is not ahead can be started a minute later, and both then send the same queued instruction |
| Hold the copy until a fact is established that stays true | Chosen |

There are two such facts. Either the original has ended, its stream is fenced, and the operator has accepted the finite range
that the export lacks, which may be empty. Or the operator has accepted every number from some point on. So nothing is checked
at a start or a failover, and the hold is the existing halt, in the state image, where the HTTP API cannot get round it.

The cost is that a copy of a VM that still exists always needs `vm accept`, even if its guest never swaps. Keel cannot know that
it never will.

## Has the original ended?
Only a tombstone with its id counts, or its holder's report of a committed halt. A missing record may mean another cluster or an
emptied store. A restore under the original's name overwrites the tombstone, but the new record lists the VMs that it buried.
Tombstones are swept after an hour, and a later restore then needs the endless range. Fencing at `vm delete` would remove that
cost, but needs a delete that waits for the service; it was not built.

The fence is generation 2^53 - 1. The record's generation plus one would do, until a rebuilt lease store brought the VM back.

## An original that this cluster cannot see
A copy in a second cluster could only be accepted with an endless range. When the first site returned, both paid, and nothing in the second could stop that.

| Option | Why not, or why |
|---|---|
| Fence at the import | A drill would end the VM that it rehearses, and so would a damaged export |
| Fence when an endless range is accepted | The same for a drill that runs, and nobody asked for it |
| `accept --replace`, and `--beside-original` for the other meaning | Chosen. The operator knows which is meant, and Keel cannot |

`--replace` records the original as ended, and the rest is the path of a deleted one. It first asks every outlet without fencing, and checks that the copy has three
current replicas, since a fence cannot be undone. A live original can be recovered by force until the fence lands, so the number of an open swap proves nothing there.
A copy that runs has dropped its origin, and cannot replace its original later. Fencing all its ancestors instead could hit one that was meant to run beside it.

`test_a_copy_replaces_an_original_that_still_runs` has both an original of this cluster and one with no record. Tests that accepted an endless range beside an original that may live now
add `--beside-original`. So the case `second-copy-runs-without-acceptance drill` no longer gets through its set-up, and
`test_a_copy_of_a_copy_is_held_if_another_of_its_line_may_have_run[the original]` takes its place.

## What can be learned without fencing?
| Service | Way | Gives |
|---|---|---|
| keel-bank | A new, optional GET, answered from the log | Keys, values and outcomes, settled or not |
| etcd | Reads at old revisions, found by bisection | Outcomes until the next compaction, and the generation that sent each |
| A bank with only `open` and `send` | An open with the stream's own token | The last number, and the outcomes not yet settled |

The last needs the token. The original's holder reports its generation, and attempts are tried from 1: a refusal shows that the
stream's token is at least the next one, so no try is ever higher. I first meant to start from the export's generation, which
would also work from another cluster. But a caller of the HTTP API who gave too high a number would then fence a live VM.

## Is that outcome this swap's?
A forced recovery can give a number to another swap. An outcome counts if its key and value match. If the service does not give
those, the swap must be under the export's ceiling, and either the record shows no recovery since the export, or the sender was
no later than the export's generation. Any other open swap is sent only under `--resend-open`, a flag apart from the range,
because accepting that a client might repeat a swap is not the same as asking for a repeat.

## Two copies of one export
Each finds the original's stream fenced and not ahead, and each would send the same open swaps.

| A mark that a copy exists | Why not, or why |
|---|---|
| A key in the lease store | Another cluster does not see it, and a restore loses it |
| A swap at the service | It puts a request of Keel's own among the customer's |
| The token of one stream without swaps | An open tests or sets it, but not both at once, so two copies can both pass |
| The tokens of two such streams | Chosen. Each copy signs the second before and after it tests and sets the first |

`FirstCopy.IsAtMostOneInEveryOrderOfTheirCalls` tries all 70 interleavings. A copy whose host dies between setting the mark and
committing takes its own mark for another's, and then asks for the endless range, which is the safe side. Copies made by 0.1.0
left no mark.

## A replaced original that returns
After its hosts had all restarted, it took the fence for a later generation, and so asked for a rebuild of a sound lease store. A refusal does not say how high the
stream's token is, and to probe just below the fence would fence a stream that was not. So the fence now leaves a mark, `{stream}.ended`, which the original tests.
