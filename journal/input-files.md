# Reading mesh files and CSVs as people write them

**Mesh file.** The TOML library can reject unknown keys, but a fault such as descending bin edges needs a line too. So
the file is decoded to plain maps, every fault carries the path of its key, and the line is looked up afterwards with
the library's parser. Syntax errors leave out the line's text, which could be the mesh key.

An in-place rewrite of the file's key lines was built for key rotation and then deleted: nothing called it, because the
node keeps that state itself.

**CSV.** Thirty rows of real measurements were rewritten in 58 ways (separators, encodings, titles, dirty cells), and
the `init` template in 28. No mesh file was misread. Two CSVs were, silently:

- A row of dashes under the header became a router with an empty record. Such rows are now skipped.
- An added "remarks" column became the model's class, since the last category was taken. It is now the first one with
  several values.

A header with 80,000 trailing commas above 400,000 short rows used up 4 GiB, as every unnamed column was filled in.
The header is now trimmed first, and no row may be shorter than it.

A column's kind goes by the majority of its cells. Requiring all to be numbers would let one "about 48" turn a number
field into a category without a word; now it is an error with its line. `1,200` is refused unless another number in the
file shows that commas are decimal, and in such a file a lone `1.200` is refused instead.

**Labels that look like numbers.** A list of column names missed `gluon`, whose versions (2023.2) were averaged. Values that read as a year and a
release, or a few `1.2`s that fill a column, now stop the demo too. No such rule can be complete, so the demo prints each column's type.

**Sampling.** `--nodes 50` took the first rows, and a file sorted by speed gave a mean of 0.72 for 43.76. Rows are now drawn at random, for churn too.
