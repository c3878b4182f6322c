# Clients behind one address never got a connection

**Found by** a tester (a model).

**How it showed.** Of 2,000 clients that allowed 1 s for a connection, over half never got one, on an idle host.

**Cause.** The line of 512 was first come, first served, so each was greeted just after it had given up. Those who had left still took turns.

**Fix.** Each address has its own line, whose newest goes first. Every eighth turn is the oldest's, and a caller who has left takes none. When the lines are full, the longest loses its oldest.

**Cost.** One `poll` for each caller that has waited.

**Tests.** `Ration.TheNewestGoesFirstAndNoneThatHasLeft` and `Ration.OneAddressCannotFillTheLineForAnother`.
