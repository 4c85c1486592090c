# `commission` applied its remedy twice

**Found by** a model testing the operator's tools.

**How it showed.** On a site with any correction, `commission` proposed a table from an export. Run again with that table on the same export, it named the same fault, and proposed the turn a second time.

**Cause.** Such an export marks every row `corrected`, and the reader then left the table's corrections out. That is right only for the table that the export was made under.

**Fix.** The export says which correction each row has had, in two more columns at its end. `commission` divides by it, and multiplies by that of its table.

**Considered.** Doing the same in `estimate`. An export that spans a rewiring and its change of table would then be wrong for one half, where it is right today.

**What is left.** An older export doesn't say which corrections it has had. A fault that is left under the proposed table gives the same file, so nothing can tell them apart.

**Test.** `test_commission_confirms_its_own_table_on_an_export_with_corrections`, which fails without the fix. Its first form wrote such an older file by hand. It now takes the export from a running site.

**Cost.** Four or more bytes a row, in exports of a site that has corrections.
