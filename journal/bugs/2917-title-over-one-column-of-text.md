# 2917: a title over one column of categories became the field's name

Status: fixed for one title with an empty line under it.

**Found by** a model testing the fixes, with `demo --records`. `Our routers`, an empty line, `region` and three values gave a field `our_routers` and four routers, although the manual asked for just that line.

**Cause.** Only numbers show which text above them is a column's name. Otherwise the first row was taken.

**Fix.** The empty line may also be a missing value, so nothing is guessed: the file is refused with the line and both ways out. Numbers with an `NA` under a title get the same error. The manual says when a title is skipped.

**Test.** `TestAPossibleTitleOverOneColumnIsNotTakenForItsName` in `recordcsv`.

**Cost.** A single column of categories that begins with an empty line is refused. Text directly over such a column cannot be told from its name, and is still read as that.
