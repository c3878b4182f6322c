# Waiting work stays in the inbox

## The problem

A bank that stalled for 5 s killed the Go example for good. Its kernel took every request at once, because outcomes came behind
requests in one queue, and Go started a goroutine for each. At about 700 open requests the 64 MiB were gone. The bank then paid some 700
swaps whose clients were told `abandoned`. The only limit, an eighth of the memory, counted the requests' text, which was nine bytes each.

The same queue made a crash abandon requests that the program had never accepted, and let one certificate's stuck requests use up the
eighth for everybody.

## What was built

| Part | Job |
|---|---|
| The holder (`Inbox`, `Headroom`) | Keeps requests, and gives an HTTP service one when its memory allows, from the owner that has the fewest |
| The runner (`Inputs`) | Sets requests aside in its own memory, so that outcomes pass them. It reports free memory |
| The kernel (`http/inbox.cc`) | Offers one empty connection, and takes a request inside `accept` |
| The runner (`MemoryCalls`) | Refuses the program the last 16 frames, and the kernel the last 4 |

The bound is in the holder rather than the kernel for two reasons. Only the holder knows the owners, and a running guest keeps its old
kernel, which is safe as long as it is given little.

## Options for "given only once accepted"

| Option | Why not |
|---|---|
| The kernel takes requests, and hands them back at a crash | A kernel that was killed hands nothing back. It also needs a new state event |
| The kernel copies a request into a socket, and takes it at `accept` | Waiting requests are not replicated. After a failover the socket would hold one that the new holder has never seen |
| A second ring for outcomes | It works, but loses the order that traces use, and changes the path of every guest that needs none of this |

An empty connection has no such trouble. If its request has gone in a failover, `accept` waits again, as Linux's may after a reset.

## Options for the bound

| Option | Result |
|---|---|
| A fixed number, or a fixed cost for each request | A handler that takes 1 MiB dies where one that takes 90 KiB is held back for nothing |
| Stop when free memory is low | A collector doubles its heap after the host has stopped. A runtime that keeps its heap also looks full for ever |
| Stop at half of what was free when the service was last idle | Each stall halves it again, since Go keeps what it took |
| Match open requests with as much free memory as they cost | Chosen. It needs no baseline, and leaves the collector its factor of two |

The cost is the greater of a guess and what memory fell by while the number of open requests was setting records. It is stored with the VM,
because a new holder sees only that memory is in use, and cannot tell by what.

## Wrong guesses

- **50 ms is enough to see what a request costs.** On a busy machine, handlers of 1 MiB had not finished allocating by then, and what had just been
  admitted was not charged. The test's service died 3 s after its failover. The limit now doubles only when the guest is idle, and unpaid requests count twice.
- **Leniency can end at any reply.** A stuck owner had been allowed 600 requests as a way out of a deadlock. Each reply to another owner then closed the
  door for a second: 20 requests took over 20 s. Any number that the program has already held is now judged leniently.
- **A crowd that the program has held is safe.** After 100 cheap requests at once, 200 of 4 MiB each were let in together, and killed it. The count now
  starts again whenever half of a crowd has left. Only the dearest cost is kept, because a runtime that keeps its heap makes the next crowd look free.
- **Half a second of steady memory shows the cost.** With eight times as much work as cores, the guest had simply not run. That time is now its processor time.
- **Eight open requests need no new count.** When a crowd had dwindled to eight or fewer, the next one's first eight were free, which halved its measured cost.
- **Memory goes after its request is known to be open.** The runner shows free memory at once, and a request only with its epoch. Watching now begins at admission.
- **Three guesses from reading did not stop that death; a trace of the rule's inputs did.** Requests that were open but had yet to allocate lowered the mean cost,
  so 16 got in where 12 fitted, and Go's heap then doubled past the memory. The cost is now shared only among those whose memory has been seen.
- **A refused request can always be repeated.** A few late numbers get into a full inbox. When their replies were forgotten, the client's floor would jump past
  all that it had still to repeat. Such replies are now kept while the client is below them.
- **A test that passes had no fault.** The 60 s stall gave right answers while Go's runner died 29 times, and was resumed each time. Every input of a burst sent
  it a signal, whose handlers nest, and their stack overflowed. The daemon now sends one until the runner asks again, and the test checks the event log.

## What it does not do

A program can still use up its memory with its own data, with eight requests, or with handlers that sit idle before they allocate. Requests that wait for a later one of the same owner wait for
ever once they fill the memory. `keel vm abandon` is the way out.
