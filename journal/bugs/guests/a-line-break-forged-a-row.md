# A line break could forge a row of a table

**Found by** a tester (a model), by reading.

**Cause.** The command escapes a guest's text, but for line breaks and tabs. So a swap's key or value could add a row to `keel vm swaps`.

**Fix.** Every table shows a line break in a cell as `\x0a`.

**Cost.** None.

**Test.** `Table.ALineBreakInACellMakesNoRow`.
