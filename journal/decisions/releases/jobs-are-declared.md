# A job is declared, and its run has a name

## The problem
Going back has to run a worker again and must not run a job again, and both can exit with 0 at SIGTERM. Keel inferred the kind: a program that had only made swaps
might be a job. So a job that had once waited for a request paid twice, and a worker that only made swaps stayed down. A job was also known by its content and its
file's name, so the same job from a renamed file paid again.

## Options
| Question | Rejected | Chosen |
|---|---|---|
| Where the kind is kept | A field of the release: a host of 0.4.0 drops fields when it rewrites the releases. A setting of the VM: going back needs the old program's kind | Variables of the program, which every host keeps and which go back with their release |
| What identifies a run | Its content: jobs A, B, A must run three times. The last two releases: a name could then start again after two others | A name, recorded in the checkpoint that loads the program |
| When the names run out | Forgetting the oldest, which would let it start again | A refusal at 16,384. Names that Keel makes take no room once their release is gone |
| A name that has started | A refusal: a repeated apply would fail for ever | The release is loaded as that run ended, and the command says so |
| An undeclared program that saw SIGTERM and exited with 0 | Running it again if it has made no swap: it may have written its disk, and that is the same inference | It stays down until it is declared |

The last choice costs something. A server with the devices that exits with 0 at SIGTERM used to come back after a failed restart, and now needs `--kind worker`.

A job needs level 7, because a host of 0.4.0 would run it again. A worker does not: such a host at worst leaves it down.

## Replaced tests
The tests of the inference in `test_restart_ends.py` became `test_jobs.py`. Each program that had to stay down still has to, and `has-waited` now does. Each that had to
run again does so when it is declared a worker, and stays down, saying why, when it is not.
