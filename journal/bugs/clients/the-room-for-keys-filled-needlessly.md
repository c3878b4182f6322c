# The room for keys filled needlessly

Found by a tester (a model). Cases: `one-stranger-fills-the-room-for-keys` and `expired-keys-keep-the-room-full`.

**How it showed.** A stranger's keyed GETs filled the room, and others' payments got 503. So did expired keys behind one with a longer lifetime.

**Cause.** Any method kept a key, and keys left only from the beginning of their log.

**Fix.** Reads keep no key. When the room is nearly full, a survey counts the expired bytes. Once they are a sixteenth, the live keys are moved to the end, a
little in each checkpoint.

**Cost, and what is left.** A GET that changes something now runs at each repeat. Where anyone may call, a stranger can still fill the room with keyed POSTs,
since Keel cannot tell callers apart before the program has. `--client-ca` or `--no-effect 401,403,404` narrows that.

**Tests.** `test_reads_take_no_room_for_keys` and `Keys.ThoseThatHaveExpiredFreeTheirRoomBehindOnesThatLast`.
