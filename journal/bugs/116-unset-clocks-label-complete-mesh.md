# 116: an answer before NTP labeled a complete mesh without end

Status: fixed.

**Found by** a model testing the operator's tools. Five lost power, answered in 1970, got the time, and said `partition` of five.

**Cause.** Births of today were compared with a memory that had been set back to 1970.

**Fix.** A side dates its past by a calendar that never goes back: see [the design](../label-by-names.md). Members are also never new ([131](131-replacements-stay-new.md)).

**Test.** `TestAPowerCutWithUnsetClocksLeavesTheMeshWhole` in `internal/protocol/labeltest`. The finder's script passes on real processes.

**On the way.** Moving all dates at each leap was the other candidate. It cannot move the births on disks that are switched off.

**Cost.** Up to five bytes in the memory while the calendar is ahead.
