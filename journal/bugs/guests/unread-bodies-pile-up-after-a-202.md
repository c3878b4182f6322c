# Unread bodies pile up after a 202

**Found by** a tester (a model). Cases: its test.

**How it showed.** A service of 64 MiB answered 202 at once, and read each body of 1 MB 8 s later. It died after about 50.

**Cause.** Such a body used to be cut off. It now stays whole in the socket, but the reply still frees the request's place.

**Fix.** Still open, and not yet tried. The body should count until it is read.

**Cost.** None yet.

**Test.** `test_a_service_that_answers_first_gets_to_read_every_confirmed_body`, which is expected to fail.
