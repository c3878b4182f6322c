# A proxy's headers were misjudged

**Found by** a tester (a model). Cases: `auth-request-headers-share-responses`, `a-proxys-header-refuses-true-repeats`.

**How it showed.** Callers known by `X-Auth-Request-User` or `X-SSL-Client-DN` got each other's responses. A true repeat with a new
`X-SSL-Session-ID` got 422.

**Cause.** The words that mark a header as changing between tries were too wide, such as `request` and `time`, and those for credentials lacked
certificates.

**Fix.** Both lists are corrected. A token that a proxy signs afresh for each try still counts as another credential, since the gateway cannot tell
whose it is.

**Cost.** None.

**Test.** `test_a_caller_that_is_known_by_a_usual_header_gets_no_others_response` in tests/test_gateway_credentials.py.
