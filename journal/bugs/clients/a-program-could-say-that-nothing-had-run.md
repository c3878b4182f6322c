# A program could say that nothing had run

**Found by** a tester (a model).

**How it showed.** A service paid, and passed on a later step's 503 with its `Keel-May-Have-Run: false`. The client took a new key, and the bank paid twice.

**Cause.** Only `Keel-Error` was taken out of a program's response.

**Fix.** The host drops the header as it reads the reply, which covers old kernels and stored replies. It costs nothing.

**Test.** `test_the_client_reads_the_programs_own_response_on_one_connection`.
