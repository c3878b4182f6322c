# A rebuild gave a restored VM's name back to its original

Found by a tester (a model).

**How it showed.** A machine of a lost cluster booted into its successor with its old disk. The rebuild that the status asked for replaced the running copy's record with the fenced original's.

**Cause.** The highest generation under a name won. But a copy in a new cluster begins just above its instant's, which the original had passed.

**Fix.** The rebuild passes over each VM that a namesake's replica lists among the originals that it replaced. Those replicas stay unexplained, for an operator to discard.

**Cost, and what is left.** From reading, a VM that was created afresh under such a name can still lose it in that way, since nothing ties the two.

**Test.** `AnOriginalNeverTakesTheNameFromTheCopyThatReplacedIt`.
