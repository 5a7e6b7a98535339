# 350: a ragged record became the header, and two titles got a good file refused

Status: fixed. [2261](2261-csv-rows-that-may-be-totals.md) has since replaced much of this.

**Found by** a model testing the clients. A remark in an unnamed column left 2 routers of 6, with exit 0, as in 3d43e06. The refusal was new.

**Cause.** The fix of [323](323-csv-record-becomes-header.md) looked only for rows above that were as wide, and did so before it had seen all.

**Fix.** The header is chosen first. A row of two or more cells above it then overrules it if that is as wide, lacks only an index, fits most records, or if the supposed header resembles the records.

**Test.** Seven cases in `internal/demo/recordcsv`.

**On the way.** A first record that is wider than its header, like most others, and shares no value with them, still reads as a header under a title. Nothing in the file tells those apart.

**Cost.** A title of two or more cells is refused, with the advice to remove it, if most records are no wider, if it lacks only the first column, or if a column has its own name as a value. Each is also the shape of a ragged file.
