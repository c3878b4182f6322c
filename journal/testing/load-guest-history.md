# How the load guest knows that it is one point of its own history

## The problem

After a failover, memory and disk must be one instant of the guest's life, no earlier than its last released
output. The guest cannot tell that it has been resumed, so it must check all the time. Whatever it keeps for
that is itself dirty memory, which Keel has to ship, so the check can distort the load that it rides on.

## Options for the pages

| Option | Why not, or what it cost |
|---|---|
| One counter, in memory and on disk | Misses a single stale page, which is what a dirty-tracking bug leaves |
| A version and checksum inside each page | A stale page is consistent with itself. It also changes bytes that `unchanged` and `changed_bytes` say are left alone |
| Offline memory checking: hashes of everything read and written, compared at the end | No table, but it finds nothing until the end and cannot name the page |
| A table with a checksum for each page | Built and measured below |
| The same table behind a ring | Chosen |

The table of a 2 GiB VM has 512 pages, so nearly every random touch dirties a second page. With the ring, new
checksums are appended to one hot page, and a sweep writes each table page once a lap. A lookup scans the ring
with AVX2, back to the last sweep of its table page.

Measured outside a VM, on 2 GiB, alternately, with the machine's other cores busy:

| | Plain table | Ring |
|---|---|---|
| Bookkeeping pages changed for each 256 pages of a burst | 201 | 33.5 |
| The same for each 8 touches under zipf 1.0 | 7.7 | 2.0 |
| A 614 MiB burst, six runs | 209 to 216 ms | 315 to 330 ms; 269 to 274 ms once lookups stopped at the last sweep |
| `memcpy` of 614 MiB at the time | 79 to 89 ms | 77 to 89 ms |

The plain table would have made a burst 79% larger than its file says. The ring costs the guest 0.4 µs more for
each page, which is less than the write fault that it saves. The plain table is the ring's `record` reduced to
`table_[index] = sum`.

Visiting a burst's pages in table order would also have kept the table quiet. It was rejected because clustered
writes are easier for a dirty tracker than the uniform ones that the workload asks for.

A wrong guess: that prefetching the next page would bring the burst near `memcpy`. It gave 8 to 27%, and
prefetching 512 bytes did as well as the whole page. Each page is hashed twice and generated once, so a burst
costs the guest about 3.5 times a copy.

## A page and its checksum that go back together

They agree with each other, so the table alone passes them. A root holds the sum of all entries, and each write
adds the difference between the new entry and the one that it found. After a stale entry the root is wrong for
good, even if the page is rewritten, and the final audit adds the table up.

## Everything going back together

That state is consistent, and only the outside can object. Two things let it:

- Each instruction draws a number from the host's randomness and puts it in its swap. If the swap left before
  its checkpoint committed, the next primary redoes the work under the same stream number, the bank sees no
  duplicate, and only the fresh number differs.
- Each reply carries a link: a hash of the previous link, the root and the nanosecond. A guest that goes back to
  before a released reply cannot make its next reply follow on. A step counter was the first idea, but a guest
  that goes back and then works on soon has a higher count again.

`toggle` swaps may hold only two values, so their fresh numbers come from the replies.

## Does it catch anything?

Each check has a unit test in which it fails. On real processes, six of the deliberate bugs in `tests/mutations`
were each run once for 14 s, with a partition, a crash and a pause of one VM's primary:

| Bug | Result |
|---|---|
| `release-before-commit`, `commit-on-one-replica` | Caught by checks 1, 3 and 5. The outlet saw that the bank was ahead and halted the VM, so check 2 had no surviving guest to ask |
| `skip-generation-check` with `reckless-holder` | 472 violations of check 4 |
| `send-without-opening` | 2 resent |
| `apply-uncommitted` | A daemon ended by itself, and check 5 failed |
| `resume-before-applying` | Not caught in that run. The simulator is the place for so short a race |

Check 4 could not fail at first: a replica logged its own promise as the generation that it had accepted. It now
logs the generation of the write.
