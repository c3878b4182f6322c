# Unread bodies pile up after a 202

**Found by** a tester (a model). Cases: its test.

**How it showed.** A service of 64 MiB answered 202 at once, and read each body of 1 MB 8 s later. It died after about 50.

**Cause.** Such a body used to be cut off. It now stays whole in the socket, but the reply still frees the request's place.

**Fix.** The kernel counts a body until the program has read it or closed its connection. It offers no further request while those bodies come to over a third of the free memory.
A socket also kept the buffer of a body that had been read, for as long as the connection stayed open. It now gives that back.

**Cost.** Such a service gets its requests only as fast as it reads. A running one needs a restart.

**Test.** `test_a_service_that_answers_first_gets_to_read_every_confirmed_body`.
