# Rules and terms belong to a release

## The problem

`keel apply` had one order for a whole file: TCP rules, programs, new VMs, hostnames. A tester (a model) found five bugs in that order.
Rules and a hostname's terms say something about a program, so whichever comes first, one program runs under the other's.

## TCP rules

| Option | Verdict |
|---|---|
| The union of both, until the commit | It opens the release that expects fewer callers, can pass 64 rules, and a `between-requests` program may have no `listen` rule |
| The command sets them between the end and the start | It can die there, and a failed restart goes back without it |
| The record has both sets, by release number | No write by the holder. But backups, exports, `keel network` and the rebuild would each have to know the release |
| The change is in the VM's state, and the holder then writes the record | Chosen. Every other reader goes on reading the record |

A change is stored as *from* and *to*, and touches a list only if that is still as in *from*. That one rule keeps an operator's later `keel vm set`, makes a second application harmless,
and reversed it is the way back. A release keeps the change with which it came, so `--back` needs nothing from the command.

The first design dropped the change as soon as the record matched. That is wrong after a quick failure: the record still has the old rules, which match, while the write of the new ones is on its way.
So the holder always swaps once after the last change, which ends any earlier swap. The restart's answer waits for that, and the program does not.

## Hostnames

Terms cannot switch with the program: a request is let in by a gateway, and may then wait in the inbox across the restart. So they pass through a middle that is safe for both.

| Question | Chosen | Why |
|---|---|---|
| When to tighten | Just before each VM's own restart | A new authority then locks callers out of one batch at a time |
| Where the old terms are | In the rollout's record, grouped | An abort needs no file, and thousands of hostnames share one authority. If the record is lost, the tight terms stay |
| What `--back` tightens to | The terms that the release had when it was replaced | It also covers `keel vm restart` followed by `keel vm expose`, which no rollout sees |
| `--back` after the authority was replaced | The present authority stays | To refuse would leave no way back without trusting the old one again |
| A stopped VM | It stays tight | Its restart falls back to the old release if the new one fails at `keel vm start` |
