# A dropped name came back as a hard link

**Found by** a developer (a model), from a tester's lead.

**How it showed.** A root had two names for one file, which the guest wrote. The next root lacked one name, and a later one had two separate files there. Rows for one still landed in both.

**Cause.** The dropped name stayed on the disk as the guest's data, but no release recorded its link any more, so that passed for the guest's own.

**Fix.** The disk keeps a key for each linked name that a root, or going back, drops. When a root brings that name back, its link counts as the roots' again.

**Cost.** Eight bytes for each such name.

**Tests.** `Release.AWrittenLinkWhoseNameWasDroppedIsPartedWhenThatReturnsAsAFile`. The test after it draws random roots, and found nothing wrong with files that are not written.
