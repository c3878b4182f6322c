# The last check of 0.7.0

A model that wrote none of the changes read all of them from 48bb3a3b to 2bceedee. It found no loss, double payment or wrong answer.
It found that the kernel's slabs kept memory, and that a call's header such as `X-ApiKeyId` no longer counts as a credential. So a resend that has only such a header and gets 401 is tried again, and is not in doubt at once. That is not mended.

Its four records, which are longer forms of `tests/independent`, were made again at 1efe8b0e, after the last change to the product. Each passed, and each judge noticed its forgeries.

| Record | Size | Faults |
|---|---|---|
| The gateway with keys, and calls with and without keys | 63,704 payments, and 28 in doubt | 36 |
| The same on 256 outlets | 41,920 payments, and 21 in doubt | 30 |
| TCP | 78,228 payments | 38 |
| Swaps, disks and stale writes | 12,536 requests | The longest outage was 1.55 s |

Two earlier runs, at a machine load of 100, broke only the promise of 3 s, with gaps of up to 6.2 s. In five of the six gaps a guest had too little processor time to finish a burst.

## The cases of earlier bugs
183 of 198 were right at de0a5c56. The other 15 were expected:
- A10, L9, L12, L17, L28, L34, L44, L47, W4, W21 and S6 end an undeclared program that has paid, which is now refused. [Tests replace them](tests-replaced-in-0.7.0.md).
- B5 needs the new setting `renewed_headers`, and its port has it.
- L49, L50 and S13 upgrade 0.4.0 one host at a time.
