# A bank that fails resumed handshakes was never reached again

Found by a tester (a model), with OpenSSL's defaults at a bank that wants a client certificate.

**How it showed.** The first payment was made. All later ones waited, until a reload.

**Cause.** Without a session id context, that server ends each handshake that offers a ticket. The outlet kept its ticket for ever.

**Fix.** A dial that fails drops the ticket, and is repeated at once without it. Waiting for the call's next attempt would have failed each request for a token.

**Tests.** `HttpsPool.DialsAgainWithoutATicketThatTheServiceCannotTake`.

**Cost.** At such a bank, every other handshake is wasted.
