# One long header cut off other requests

**Found by** a tester (a model).

**How it showed.** A header of 70,000 bytes ended an HTTP/2 connection on which twenty payments were open.

**Cause.** libnghttp2 cannot decode a field over 64 KiB, and the server did not say so.

**Fix.** It announces `SETTINGS_MAX_HEADER_LIST_SIZE`, so that a client's library refuses that one request. A client that ignores the setting still loses its connection, since the table of fields cannot be kept in step without decoding.

**Test.** `test_a_library_is_told_which_heads_would_cost_it_the_connection`.
