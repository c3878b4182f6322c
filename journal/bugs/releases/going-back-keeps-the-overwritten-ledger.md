# Going back did not return an overwritten ledger

Listed from reading by the tester `journal`, and shown by the tester `services`, both models, with the case `k32-going-back-keeps-the-overwritten-ledger` (also with `jsa`). The new program only opened the
new ledger, and crashed. The old one came back without its five payments. A guest's own `today.jsa` was replaced with no refusal.

**Cause.** Opening a file makes it the guest's, and a switch never touches those, so the old data stayed in its slot until a later root freed it. A cache was known by its name alone.

**Fix.** Both files are data, so both are kept. Going back moves the later one, with its journals, to `/lost+found`, and records a loan so that going forward swaps them again. A cache must also begin as Python's or Java's do.

**Wrong guesses.** A slot for the later file would be freed two roots later, with any payments in it. A name beside the original would be found by a program that works through that folder.

**Cost.** What the withdrawn release wrote there is not in the old release's file, and takes room until the guest removes it.

**Tests.** `EachReleaseGetsBackItsOwnDataAfterAnOverwrite`, with a crash after every step, and `ANameAloneMakesNoCache` in `src/files/release_test.cc`. The first replaces `NoJournalReturnsToAnotherDatabase`.
