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

The cost is the greater of a guess and what memory fell by from each record number of open requests until those had been answered. It is stored
with the VM, because a new holder sees only that memory is in use, and cannot tell by what.

## Options for knowing that a cost has been seen

A cost must be seen before it has been paid many times, so the number of open requests rises in steps.

| A step is taken | Result |
|---|---|
| After 50 ms | On a busy machine, handlers of 1 MiB had not finished allocating by then. The test's service died 3 s after its failover |
| After half a second of steady memory | With eight times as much work as cores, the guest had simply not run |
| When the guest is idle, or its memory has been steady for half a second of its processor time | Handlers that slept 1.5 s and then took 1 MiB looked free. A Python service of 128 MiB died with 427 open |
| At each reply, as in TCP's slow start | Chosen. A reply proves that a request's whole cost has been seen, and a stalled bank gives none. It needs nothing of the runner but free memory |

Three details came from reasoning, and were not measured alone:

- **The window falls back only after 10 ms.** Clients that wait for one batch of the bank are answered together, so that none is open for a moment.
  Falling back then would start them from 8 in every round. Much longer, and a cheap crowd would vouch for the next one.
- **A second without a reply doubles it if no swap is open.** Open requests may be waiting for a later one.
  At first that fired in every round of handlers that sleep for 1.5 s, and counted them as paid before they had allocated: 91 got in where 50 fit,
  and the service died in 6 runs of 6 on a busy machine. Lengthening the wait after each false alarm cured that, but not the first round: of 200 Python
  handlers that slept 5 s and then held 1 MiB, 62 got a 502. Each doubling now takes a second longer than the last, and all 200 were answered.
  The price is that 400 requests which wait for a later one get in after 21 s, where they took 6.
- **The cost is the highest that the present crowd has shown, and every open request counts twice.** The same service still died in one run of three. Once the bank was back,
  its handlers held their memory in turn, so the mean cost fell and more got in, until one slow commit had them all hold it together.
  With this rule it passed 8 runs of 8, side by side with 40 spinning processes on 32 cores. At first that cost was kept for the program's life,
  and a review showed what one spike of 60 MiB then did: 8 requests at once for ever, and 24 that waited for each other were never answered.
  Now only memory that is still held outlives its crowd, and even that is forgotten when open requests have long been silent.
- **Otherwise that second adds one.** Eight requests at a dead outlet would else shut out their owner's requests that need no outlet.

The price is the ramp: 256 at once take five round trips, where the idle rule needed none. These are replies a second from closed-loop clients of the
Go test service. The machine had twice as much work as cores, so they show only that the window stays up, and not what a host can do.

| Bank's delay, clients | Idle rule | Replies |
|---|---|---|
| None, 32: the third second of four runs | 300, 566, 274, 438 | 518, 308, 281, 544 |
| 50 ms, 32: the same | 208, 352, 223, 286 | 288, 220, 187, 230 |
| 50 ms, 400: the same | 173, 317, 203, 227 | 310, 221, 242, 283 |
| 400 ms, 64: each second of one run, where 160 is the most | 98, 158, 104, 102, 140, 128, 138, 155 | 24, 93, 125, 145, 129, 144, 150, 138 |

## Wrong guesses

- **Leniency can end at any reply.** A stuck owner had been allowed 600 requests as a way out of a deadlock. Each reply to another owner then closed the
  door for a second: 20 requests took over 20 s. Any number that the program has already held is now judged leniently.
- **A crowd that the program has held is safe.** After 100 cheap requests at once, 200 of 4 MiB each were let in together, and killed it. The count now
  starts again whenever half of a crowd has left. Only the dearest cost is kept, because a runtime that keeps its heap makes the next crowd look free.
- **Eight open requests need no new count.** When a crowd had dwindled to eight or fewer, the next one's first eight were free, which halved its measured cost.
- **Memory goes after its request is known to be open.** The runner shows free memory at once, and a request only with its epoch. A request now counts from its admission.
- **Three guesses from reading did not stop that death; a trace of the rule's inputs did.** Requests that were open but had yet to allocate lowered the mean cost,
  so 16 got in where 12 fitted, and Go's heap then doubled past the memory. The cost is now shared only among those whose memory has been seen, and the others count twice.
- **A refused request can always be repeated.** A few late numbers get into a full inbox. When their replies were forgotten, the client's floor would jump past
  all that it had still to repeat. Such replies are now kept while the client is below them.
- **A test that passes had no fault.** The 60 s stall gave right answers while Go's runner died 29 times, and was resumed each time. Every input of a burst sent
  it a signal, whose handlers nest, and their stack overflowed. The daemon now sends one until the runner asks again, and the test checks the event log.

## What it does not do

A program can still use up its memory with its own data, or with eight requests. Dear requests that arrive amid cheap ones inherit their window, and
only the guess holds them back until their cost shows. Handlers that sit idle for several seconds with no swap open look like those that wait for a later
request, so their window goes on doubling, to 128 after 10 s. Requests that wait for a later one of the same owner wait for ever once they fill the memory.
`keel vm abandon` is the way out.

## Details that the manual leaves out
Keel admits fewer requests while memory or file descriptors are short. It keeps half as many places again in reserve, so that one
client cannot shut out the others. Requests that wait for a dead outlet give up their places while another outlet works and
memory is free. Once it is short, requests pass ahead if they lack some word, such as the bank's name, that all the stuck ones have in their first 2 KiB.

A program may respond first and read the body later. Further requests wait while such bodies take much of the free memory.
