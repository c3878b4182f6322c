# An unknown Transfer-Encoding ran an empty request

Found by the tester `access`, a model. Case: `unknown-transfer-coding-runs-empty-request`.

## How it showed
With `chunked, gzip` or `identity`, the guest got an empty body, and the number was used up.

## Cause
Beast takes a request whose codings do not end in `chunked` to have no body. With `gzip, chunked` it passes the coded bytes on.

## Fix
Any coding but `chunked` alone gets 400.

## Test
`Http.RefusesMalformedRequests`.
