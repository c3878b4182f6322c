# A control character hid a response

**Found by** a tester (a model).

**How it showed.** A program quoted a reference with a control character in a header. curl reset the stream over HTTP/2, on every repeat of the key.

**Cause.** Only Keel's own headers were made printable.

**Fix.** Such bytes become spaces as a response leaves over HTTP/2, which covers stored ones. It costs one pass over the head.

**Test.** `test_the_client_reads_the_programs_own_response`.
