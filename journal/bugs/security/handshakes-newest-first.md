# Handshakes go newest first

After a 6 s stall of the bank, 4,500 clients that each gave a try 0.5 s kept a two-core host's API at no answers for good. Their handshakes stood in one queue, which was longer than their patience.
So the host did the costly first step for clients that had left, and never the second. A restarted backup's handshake stood in the same queue.

| Option | Why not, or why |
|---|---|
| Only skip clients that have hung up | The queue's head is then always a client that is about to |
| Limit the queue's length or age | The right limit depends on the clients' patience, which the host does not know |
| Other hosts and second steps first, then the newest client (in use) | It needs no constant, and changes nothing while the queue is short |

Under lasting overload a patient client can wait behind newer ones until the storm ends. Each one that is served keeps its connection, so it does end.
