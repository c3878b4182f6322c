# A removed name's stand-in could lead to another bank

Found by a model that read the journal.

**How it showed.** From reading. A name behind a tunnel has a stand-in address, which is a 24-bit hash. If its rule gave way to one whose name had the same hash, a remembered address led to the new bank.

**Cause.** Only the names of one set of rules were checked for a collision.

**Fix.** The VM's state has the first name of each stand-in that the program has looked up or dialled. A dial under another name is refused, and `keel vm show` says why. A program's orderly end clears the list.

**Test.** `NetworkDevice.AnAddressThatTheProgramKnowsNeverLeadsToAnotherName` finds such a pair of names.

**Cost.** One entry of state for each name. One pair of names in 16 million needs a restart or another name.
