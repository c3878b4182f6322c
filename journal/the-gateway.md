# The gateway

## The problem

A client had to have a Keel certificate, choose a name and a number, and take the program's response out of the body of a 200. Its own headers,
`Authorization` and `Idempotency-Key` among them, were dropped without a word. No browser, curl script or load balancer could be pointed at a VM.

## Where an exposure is kept

| Option | For | Against |
|---|---|---|
| In the VM's record, with an index by hostname | A rebuild of the lease store brings it back | Two keys that can disagree. A certificate authority would ride on every claim and announcement. Hosts that are not members hear of no change |
| One record for each hostname | One swap decides whose it is | A rebuild loses it, and hosts must poll |

The second was built. Hosts poll one small key, and list the records only when that has changed. A hostname that a host does not know causes a poll
at once, which all such requests share, so a new exposure works everywhere when its command returns. Each host keeps a copy in a file and writes back what
the store lacks, which answers the rebuild. Records are ordered by the time of their change, since a counter would begin again in an empty store.

The keys' lifetime counts from the deletion of the VM, and not from `unexpose`. A host that is cut from etcd goes on serving from its copy, so only the deletion bounds
when the last key was taken. Counting from `unexpose` would have needed a limit on the age of a copy, and with it an outage whenever etcd is down for longer.

## One identity for a request

The router gives up after 15 s, so the gateway sends again, with the same name, number, body and VM id. The name has the host's life in it.

Without a list of awaited numbers, a few replies of 1 MiB would push a fifth out of the VM's memory, and a failover would then answer "may have run". Each request carries
the whole list of its name, which for 2,000 open requests is 16 KiB. So open requests are shared among names, 32 to each. One name with many sessions was the first plan, but
its floor could then pass a request that was lost on the way and that no later list mentioned.

A keyed request at first had no number, since its key names it. That was wrong: once a 429 has freed the key, a late copy inside the cluster would run.

## Through the guest's kernel

The host writes the very text that the program reads, so the rules for headers are in code that an upgrade replaces. The mark before the text reads as an empty
method to the released kernels, which refuse it without running anything. So no host needs to know which kernel a VM has.

An event holds 64 KiB. Pieces would let a checkpoint fall between two of them, after which the kernel has half a request and the new holder has none. One call that takes all or
nothing needs no such state. It needed the ring of inputs to grow from 256 KiB to 2.1 MiB, which light traffic does not touch.

That call first had the same number as another that was added at the same time, in a different list. Nothing failed to compile, and no HTTP service took any request.

The gateway does not trust the kernel's framing, as a guest can overwrite its kernel, and a load balancer sends many clients down one connection.

## The server

Beast's own server would have left `src/net` alone, but would have been a second one to keep right, and without handshakes on other threads. The existing server
got about 60 lines: the fields in their order, a head that the handler writes, and callers with no identity. A certificate is asked for by the TLS server name, so that browsers show
no dialog elsewhere, and is judged by the request's `Host`, so that naming another server gains nothing.
