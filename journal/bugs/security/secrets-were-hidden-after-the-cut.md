# Secrets were hidden after the text had been cut

**Found by** a tester (a model).

**How it showed.** A failed restart quoted the end of a private key that the program had logged a line at a time. `keel vm swaps` showed the start of a
long secret, and `keel vm calls` the whole of one that had been replaced.

**Cause.** A rehearsal hid each epoch's text together with only the last 1 KiB. The kernel keeps 256 bytes of an owed value or path, in which a whole
secret was then sought. And a replaced secret was forgotten without a look at calls, open swaps or cut values.

**Fix.** A rehearsal hides its text as a stream, as the console does. `Debt::hide` hides whatever start of a secret a cut text ends with, and any other
text that ends with 16 bytes of one has those hidden. A replaced secret is kept while any listed call or swap needs it.

**Cost.** A cut value may lose its last character or two to asterisks by chance. A secret that the program itself has encoded is still shown.

**Test.** Three in tests/test_secrets.py. tests/test_secret_outputs.py searches every reading command and route, and the logs, for a planted secret.
