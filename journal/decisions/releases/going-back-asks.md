# Going back asks about the guest's files

## The problem

Two releases ship different versions of a file, and the guest writes the later one. Going back [kept the guest's file](../../bugs/releases/going-back-kept-an-opened-file.md),
so the old program ran with the new fees, and the command failed only afterwards. The file may as well be a ledger, so no rule can choose.

## Options

| Option | Result |
|---|---|
| The host asks the disk before the restart | It misses a file that is written at `SIGTERM`, and the return to the old release after a failed start |
| The kernel switches, looks, and switches back | The first switch notes the later file as spent, for good |
| The kernel switches, and then refuses to start | The disk is at rest after that, so a restart policy starts the program with the wrong file |
| **The kernel foresees the switch, and refuses before it** | One check covers every start |

## The design

The kernel compares before it switches, and exits with the paths if the operator has chosen nothing for one. A rehearsal meets that on its copy of the disk,
before the old program is touched. Going back now always rehearses the files, even where it skips the program.
If the conflict arises later, the restart fails like any other, and the release that was running comes back with its own files. After a failed new release there is
nothing else to start, so the old one stays down, however often its policy tries.

The choices travel in a variable of the one image that is loaded. The restart's progress has it, so it outlasts a failover, and the stored release does not, so no later
return overwrites a ledger on an old answer. An overwritten file is lent to /lost+found in the later release's name, so going forward again returns it.

A choice makes even the present release load again, to get its files. A tester (a model) found that a repeat of the command then ran a finished program that was no job, since only a replaced release had the mark.

Foreseeing repeats the switch's rules, and could drift from them. `Release.WhateverTheGuestDoesItsDataStaysAndGoingBackWorks` therefore compares the two at each return in 100 random histories.

## What it costs

A rollout does not go back over such a file by itself: it names the VM, and exits with 1. Going back to a job, or to a release with `--up-after 0`, starts one more runner.

## Tests that were replaced

Both tests of test_going_back.py, and the marked one beside them, expected the old program to run with the guest's file and the command to fail. They now demand that nothing has ended, and that
each choice gives its file.
