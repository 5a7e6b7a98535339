# 2222: an embedded node refused writes after `os.Chdir`

Status: fixed.

**Found by** a model testing the Go packages, as a lead.

**Cause.** A relative `Dir` was resolved at each write.

**Fix.** `Start` makes it absolute.

**Test.** `TestARelativeFolderStaysWhereItWasAtTheStart` in `node`.

**Cost.** Messages give the folder's full path.
