# A program without a port is a job

## The problem

[Jobs could be declared](jobs-are-declared.md), but a program with no `kind` was still judged by what it did. The VM kept a hash of each job's
program, arguments, variables and files, and took "has had a client" for "is a worker". Five marked tests showed a batch paying twice, or a worker refused:
for more memory, for a new secret, after going back, and after an upgrade. Each earlier patch had moved the boundary between the two errors.

## Options

| Option | Result |
|---|---|
| Note which release has had a client | It passed [its one test](../../bugs/releases/going-back-makes-a-worker-of-a-batch.md). A batch that answers a status request still passes for a worker |
| Take an undeclared program for a worker | Every undeclared batch is repeated by any change |
| Refuse to create a program with no port and no kind | It breaks the first example of the manual, and does nothing for VMs that exist |
| **Take it for a job** | An undeclared worker is refused one restart, with the command to run. Nothing is repeated |

## The design

- A job by default gets a run like a declared one, so "is a job" means "has a run" everywhere in the holder. Releases from before have none. They get one, as a run that has
  started, at the VM's next restart. To derive it when reading did not work: an unnamed run with no record can also be one that was replaced before its start.
- A rollout starts a job only for a name. The holder refuses `once` without one, which also covers an older `keel`.
- `--run` stores `kind = job`. Otherwise a later `--safe-to-end` for a whole fleet would make a worker of a named job.
- A file's first `run` is refused if the program's name and arguments are unchanged. The refusal of a new secret asks for a `run`, and adding one would otherwise pay
  again. To refuse every first name would be simpler, but would stop the usual case of next month's arguments. The comparison only ever refuses.
- A file's `kind = "worker"` or `safe_to_end` reaches the release that it replaces only if that has none, still runs, and has the same program, files, arguments, variables, port and outlets.
  At first the program and arguments were enough. A tester (a model) saw that a variable often chooses the role, so a finished batch became a worker, and going back would have run it again.
- The plan refuses a VM that has ever paid unless both releases can be ended. Otherwise a bad release could be rolled out and not taken back.
  `--finish-within` overrides that and `--kill` does not, and `apply` now sends `kill` only to unfinished jobs and to VMs that do not run. It would let any other program be killed in mid-transfer.
- A program with a policy or `safe_to_end` that had exited with 0 by itself still stays ended on going back. To drop that mark would have run a finished `on-failure` batch again.

The hashes of work, two routes and the question to the disk before each restart are gone. Stored hashes are ignored.

## What it costs

A guest of the C interface that serves requests needs one declaration before its first restart. A job's file needs a `run` for any change. An `on-failure` batch that
is declared safe to end is a worker, so a new secret starts it again.

## Tests that were replaced

| Old | New | Why it is as strict |
|---|---|---|
| Jobs known by their contents, in test_jobs.py, test_apply_jobs.py, test_apply.py and the upgrade tests | Without a `run`, refused with the VM unchanged. With one, started once | The same counts of payments, and a refusal besides |
| The marked tests of a batch with a client, with more memory, gone back to, and after the upgrade | The same steps, unmarked, in test_apply_jobs.py and upgrade/test_old_batches.py | They allowed a refusal or no restart, and now demand one |
| Undeclared workers that get new secrets and earlier files | Refused when undeclared. With each of the three declarations they pass | Each refusal has its twin |
| An undeclared program that exits with 0 at `SIGTERM` | The same programs, ended with `--kill` | They must still not run again |
| An `on-failure` worker is left down when its rollout goes back | It runs again. One with no declaration is left down, and named | Both ends are checked |
| Jobs that exited with a swap open | They wait for its outcome | Only their set-up differs: the other is no clean end |

## Details that the manual leaves out
A run without a name gets one that begins with `_`. A run that is replaced while it still waits for `keel vm start` has not started. `keel vm set --kind worker` also starts a program that a restart had ended while it counted as a job, but not one that had ended by itself. `keel apply` fails if a job with a `kind` or a `run` has not started because its VM is stopped. Only `--abort --kill` ends a job in order to go back.
