# 2119: `max_age = "1M"` meant one minute

Status: fixed.

**Found by** a model reading the code as a tester. Someone who meant a month would lose each value after a minute, without a word.

**Cause.** Times are read without regard to letter case.

**Fix.** `max_age` refuses a capital M, and says what to write. `epoch` still takes one, since it cannot be a month. Signed revisions are written in lower case, so none is affected.

**Test.** A case of the mesh file's mistakes in `mesh/file_test.go`.

**Cost.** A mesh file with such a value no longer loads. Writing `m` gives the same questions as before.
