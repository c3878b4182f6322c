# `keel-bank conform` passed broken banks

**Found by** the tester clients, a model. Cases: `conform-passes-banks-that-break-the-protocol`.

**How it showed.** It exited 0 for banks that refused attempt 0, large generations or dots in names, or kept only 100 outcomes.

**Cause.** Its rules used three small tokens, plain names and six outcomes.

**Fix.** Five more rules cover those, and the optional `GET`.

**Cost.** A run makes 2,048 more swaps.

**Test.** `Conformance.NamesTheRuleThatEachFlawBreaks`.
