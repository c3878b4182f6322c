# Sockets, replies and swaps that keep a program's meaning

## The problem
A Python handler answered 200 with an empty body and then counted the request. Ten requests gave ten 200s and a count of 0: Keel had closed its end, and the
write of nothing got `EPIPE`. A `HEAD` lost its length, and a response with bare LFs became a final 502 after it had run. A swap for Bob under a number that
Alice had used 6,000 swaps earlier got 200. Each came from a model that was written from memory and tested with well-behaved programs, so the fix is
to compare with the real thing on random input. Of the options below, only those in bold were built.

## Sockets
The only random comparison used `AF_UNIX`, in the belief that TCP's results depend on timing. On the loopback address they don't, once Nagle's algorithm and
delayed acknowledgements are off. `native random-connections SEED` makes 150 connections with 20 random calls each, and prints every result, signal and poll bit.

A socket now has TCP's three facts (it sent its end, it got the other's, it has finished), and a reset. What Linux does and the first model did not:
- The first write to a closed peer succeeds, and the reset that answers it fails the second. An empty write sends nothing, so it always succeeds.
- After the peer's FIN a reset is `EPIPE`, and reads go on giving 0. Python's server shuts down before it closes, and depends on this.
- A call that has moved some bytes leaves an error for the next one. Hence `read_more` and `write_more`: a `writev` is several writes here.

The comparison then found three wrong guesses in the new model: `MSG_WAITALL` on `AF_UNIX` does drop such an error, and a shutdown from before `connect` lasts, in
each family in its own way. After those, seeds 1 to 600 agreed, on a loaded machine. Buffers that fill are not compared, since their sizes differ.

## When Keel closes
| Option | Result |
|---|---|
| At once, as curl does | With Linux's rules the second write still fails. A real client's delay usually hides that; here it would happen every time |
| End the data at once, and read on | Go cancels a handler's context when it reads the end |
| Wait for the program | A server that ignores `Connection: close` waits for ever, and with one thread serves nobody else |
| **Wait if the response says that the program will close; otherwise end the data** | A program that says so and then waits is told when it blocks in a read, or after 2 s. An endless response is cut off after 30 s |

## Reading a response
| Option | Result |
|---|---|
| Beast's parser | It refuses bare LFs and a missing reason, and has no lenient mode |
| Rewrite the text for Beast | Chunks need it too, so the rewriting is itself a parser |
| libcurl | It wants to own sockets and an event loop, inside the kernel |
| **A reader of our own, compared with curl** | About 200 lines, which also read the outlet's requests. For those it refuses a length that is in doubt |

It differs from curl 7.88 on purpose in two places. If the program closes in the middle of a header's line, curl drops the half line and succeeds; Keel gives 502.
If the program closes with input unread, curl prints the response and then fails on the reset; Keel gives the response, since it can tell that from an abort.

## Old swap numbers
A verdict for a run of numbers cannot say which fields it was for. So each verdict now has a 64-bit hash, at 16 bytes a swap, and past 1/64 of the memory a repeat
gets 410. The price is that an unbroken run of successes is no longer remembered for ever.

Whether a number is used must be kept for ever, or a repeat makes a second swap. That is now a set of its own, so refusals no longer split its runs.

| When the set is full | Result |
|---|---|
| Give up the lowest numbers, as before | A second counter below the first gets 410 for good |
| Demand consecutive numbers from the first use | It refuses programs that work, such as those that count by the clock |
| Fill the gap that has been idle longest | A counter that rests is shut out |
| No limit | Any counter with gaps leaks 16 bytes a swap until the VM dies |
| Only fill the narrowest gaps | Counters in separate ranges go on, at any pace and in either direction. But past the limit, 131,072 runs in 64 MiB, a fast counter of even numbers shuts out a slow one of odd numbers, with a 410 that is untrue |
| Refuse the number that would pass the limit | Exact, but every counter by the clock comes to a stop |
| A stride for each run | Runs overlap, and numbers that are decided out of order leave scraps. Not built |
| One fixed stride, such as 5,040 | It parts only counters whose step divides it. Not built |
| **One stride for the set, lengthened when its runs repeat; then fill the narrowest gaps** | Counters that share a range each get lanes of their own. A run that was joined over a gap is marked, and gives 416 |

No bounded set can be exact for uneven steps, since each number then carries new bits. So the last resort stays, and says what it is. Its mark spreads to
the numbers that later extend the run, which changes only which refusal a used number gets. Beside a counter with uneven steps, a longer stride may save no runs,
and is then not taken.
