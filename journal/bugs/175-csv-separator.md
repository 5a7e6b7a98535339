# 175: two more CSV files were misread

Status: fixed.

**Found by** a second model testing the clients. `Uplink, Mbit/s;Latency, ms` over decimal commas was split at the commas. In a single column, a leading `NA` became the header.

**Cause.** The widest split won, and the header was whatever stood above the first number.

**Fix.** The comma yields to a separator that fits as many rows. Missing values are no header.

**Test.** Two cases of `TestTablesWithoutAModel` in `internal/demo/recordcsv`.

**Cost.** Nothing measurable.
