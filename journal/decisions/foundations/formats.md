# Formats that can change

In 0.1.0 a message was its struct's fields in order, hosts refused any wire version but their own, and a host that rewrote
a record in etcd wrote only the fields that it knew. So one new field in one message meant stopping every host, and a new
field in a record would have been erased by the first older host to claim the VM. This was plain from the code, and this
very release changed enough messages to need the stop. docs/internals/formats.md describes the result.

## Messages

| Option | Verdict |
|---|---|
| `.proto` files and generated classes | Not built. The protocol and the simulator use plain structs, so each of 28 messages and their parts would be defined twice, with a conversion each way. Protobuf 3.21 also copies every `bytes` field, and stops at 2 GiB |
| Number a field by its place in the struct | Not built. It needs no table, but a field put in the middle silently renumbers the rest, and none can be removed |
| One line of numbers for each struct, and a generic reader and writer | Chosen |

The line names the members, and the build fails if one is left out or a number is used twice. Protobuf's library reads and
writes the tags and varints. A test compares the bytes with those of classes from `protoc`.

Scalars are written even when they are zero. Leaving them out, as proto3 does, would make "absent" mean both "zero" and "the
sender is older", and would make a struct's initial values part of the format.

A nested message's length comes before it. Protobuf finds the lengths in a first pass. Here one byte is left for each, and
the rest is moved if the length needs more. Payloads over 2 KiB are not in that buffer, so they never move.

### Cost

Encoding and decoding one `Append` of one checkpoint and one `Appended`, in a loop, with glibc's allocator. Instructions are from
callgrind (10,000 rounds less a run of none), and times from three alternate runs of a million rounds on a loaded machine.

| | Positional | Protobuf |
|---|---|---|
| Instructions, 600-byte checkpoint | 5,911 | 12,306 |
| Instructions, 64 KiB checkpoint | 6,382 | 11,903 |
| Microseconds, 600-byte checkpoint | 0.43, 0.41, 0.43 | 0.87, 0.87, 1.08 |
| Bytes of the two messages | 721 and 50 | 684 and 44 |

So the codec costs twice what it did, mostly in setting up a library stream for each field. With two backups that is about 2 µs for each checkpoint, of
which 1 µs is new. Three daemons together used 1,278, 1,112 and 951 µs of CPU for each checkpoint, at about 130 a second with
their idle use taken off. The busiest figure on record (cpu-per-checkpoint.md: 7.9 cores for 20,000 a second) is near 400 µs.
The codec is thus 0.2 to 0.5% of a checkpoint, and was not tuned.

The plan was to take that share from callgrind too. `keeld` does not start under Valgrind, which hides FSGSBASE.

## What is passed on

A VM's record in a message can end up back in etcd, so it must keep fields from the JSON through Protobuf and back. Two encodings of the
record would need a mapping between fields that neither end knows. So the record travels as its JSON text. No message on the
commit path has one.

A report is four levels of structs, and a relay never changes it. In place of a holder for unknown fields in each, the
message keeps the bytes that it arrived as.

etcd's records stay JSON, because operators read them with `etcdctl`, and the released ones must open. A reader removes the fields
that it knows, and the rest is kept as text. Members' unknown fields are kept by replica, outside `Member`, because the protocol
compares members to decide whether a change has landed.

## The state image

The first idea was to make its events Protobuf too. That keeps nothing: events are changes, and a snapshot rewrites them from the
state, so an older holder has no place for an unknown field of `Learned`, and cannot tell which unknown events a later one
has replaced. So the events stay positional and fixed, with no migration. One new event, `Extension`, is a value under a kind
and key, which any version can compact. State that an older holder must not ignore needs a new event and the level in any case.
Nothing writes an `Extension` yet. It has to be in this release to be of use to the next.

## The level

Raising it by itself once every host is new would be one command fewer, but would end the way back at the moment when the last
host restarts, before anybody has seen the release work. So an operator raises it.

It is in the seal, which every host already reads each second, and on which writes of lives and VMs were already conditional.
Hosts' records now are too. A single write would race with an old host that starts after the hosts were listed. So the command
first shuts old hosts out, lists again, and only then raises the level or lets them back in. `level_test.cc` starts an old host before
each step.

One fault was found by reading, after the rolling test had passed. A daemon that is too old may be unable to read its own
life's record. It took that for a store that had gone back, and would have broken the seal for the whole cluster before it noticed
the level. It now looks at the level first, and the test plants such a record.

A restored or emptied store brings back an old level, and would admit a host that cannot read what has been written since. Hosts could remember
the level, but not through a power cut. So a rebuild assumes the highest level that its hosts could have reached. The price is that a
rebuild in the middle of an upgrade, with every host already new, ends the way back.

The test's first version expected a moved VM's record to be written by its new holder. The old holder writes it.

## Left open

- No format depends on the level yet, so only its raising and its refusals have been run.
