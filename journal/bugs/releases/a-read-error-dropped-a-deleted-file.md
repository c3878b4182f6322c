# A read error dropped a deleted file

Read out of the code by the tester `damage`, a model.

**How it showed.** In a unit test. One failed read during the write-back of a deleted file gave up the whole file and its half copy, or else wrote zeros for the block and freed the original.

**Cause.** The first error was final.

**Fix.** The write-back stops there, keeps both parts, and goes on each second. Only after a minute does it give up what cannot be read.

**Cost.** A host with a deleted file and a bad block in it returns a minute later.

**Ruled out.** A kill midway loses the file whether or not its copied part has been freed: a deleted file goes with the last process that has it open, and half a copy has no root.

**Test.** `Folder.ADeletedFileOutlastsAPassingReadError`.
