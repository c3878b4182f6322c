# Headers that came in pieces had no limit

Found by the tester `access`, a model. Case: `headers-in-pieces-pass-the-limit`.

## How it showed
One connection, even with a revoked certificate, sent 1,000 MiB of headers. keeld grew by as much, and its other VMs were silent meanwhile.

## Cause
Beast's `header_limit` counts what one `put` sees, and it consumes whole fields as they arrive.

## Fix
The reader counts every byte that is consumed before the head ends. That also bounds how long one step can hold the thread. keel-bank and the HTTP
client use the same reader.

## Test
`Http.CountsHeadersThatComeInPieces`.
