# An unlisted disk gained and lost batches

**Found by** a tester (a model), with `apply-after-an-upgrade-brings-back-a-paid-batch` and `whole-root-after-an-upgrade-deletes-a-moved-folder`.

**How it showed.** On a disk of 0.2.0, an unchanged file brought a paid batch back, and `--whole-root` removed a batch in a folder that the guest had renamed.

**Cause.** Such a disk has no listing, and one was made from what it had left.

**Fix.** A file counts as the root's only if no folder above it may have been renamed. The first root may add a file only to a folder whose blocks show no removed entry and no file of the guest's. Otherwise it is refused, until `overwrite` names the file.

**Cost.** Some new files must be named once. A whole root leaves old files in folders in which the guest had worked. If a later root of 0.2.0 filled the gap exactly, or the batch is in the second root after the upgrade and not in the first, it can still return.

**Wrong guesses.** A folder with no stamp need not be the guest's: unpacking into it took that off. Naming the file in the plan does nothing for a command with `--yes`.

**Tests.** The two tests `Release.AnEarlierKeelsDisk...`.
