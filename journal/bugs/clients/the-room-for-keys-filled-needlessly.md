# The room for keys filled needlessly

Found by a tester (a model). Cases: `one-stranger-fills-the-room-for-keys` and `expired-keys-keep-the-room-full`.

**How it showed.** A stranger's keyed GETs filled the room, and others' payments got 503. So did expired keys behind one with a longer lifetime.

**Cause.** Any method kept a key, and keys left only from the beginning of their log.

**Fix.** Reads keep no key. When the room is nearly full, a survey counts the expired bytes. Once they are a sixteenth, the live keys are moved to the end, a
little in each checkpoint.

That left a stranger's keyed POSTs. So the VM now counts what each caller, known by its address and credentials, and each address has taken. A caller must leave
free an eighth of what it has, and an address a sixteenth. Open keys count at the largest size, or a burst would jump over that margin. Fixed shares were
rejected, since most services have one large and rightful caller. So was dropping responses and keeping their keys, since a repeat is promised its response.

**Cost.** A GET that changes something now runs at each repeat. A lone caller gets 92% of the default room, and 89% of the largest.

**What cannot be fixed.** A stranger who makes up new credentials for each request still shuts out the callers that share its address, as all do behind one balancer.
Keel sees the same bytes from it as from that many rightful callers, whose requests the program has answered with a status that may have had an effect. Each of those
is promised its key for a day, and the room is finite. Only the operator can break the tie, with `--client-ca` or `--no-effect 401,403,404`.

So no rule can help. Suppose that one admits a rightful caller's first request, whatever came before. The stranger sends just such requests, so it admits all of those, and any room fills.
What remains is to forget a key early, which can repeat a payment, or to refuse. To keep keys without their responses only raises the number of requests that it takes.
A reserve for callers that have been seen before goes to a stranger who uses each name twice.

**Tests.** `test_reads_take_no_room_for_keys`, `test_a_strangers_posts_leave_room_for_others_keys`, `SharedKeys.*` and
`Keys.ThoseThatHaveExpiredFreeTheirRoomBehindOnesThatLast`. `test_a_stranger_with_many_names_fills_the_room_but_repeats_nothing` shows what is left.
