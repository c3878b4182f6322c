# An outlet's certificate could expire with no alert

Found by the tester `journal`, a model, by reading. It has no case.

**Cause.** An outlet with an authority or a certificate of its own has its own TLS context, and the metrics read only the host's.

**Fix.** `keel_peer_certificate_expiry_timestamp_seconds` covers those contexts too, at both ends, so the existing alert does. It costs nothing.

**Test.** `test_an_outlets_own_certificate_is_watched_for_its_expiry` in tests/test_named_outlets.py.
