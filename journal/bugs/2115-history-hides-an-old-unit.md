# 2115: a history gave an old unit the plain title

Status: fixed.

**Found by** a model testing the clients. After a change of unit, the month's table had 20 under `mean uplink`, and the hour's 20000.

**Cause.** The command took the newest point's unit for the present one. A step of the month keeps its smallest answer, so for six hours no point may have the new unit.

**Fix.** The plain title is for the unit in force, and any other is named. The printed table has the unit in each cell.

**Test.** `TestAHistoryNamesAFormerUnitEvenIfNoPointHasTheNewOne` in `cli`.

**Cost.** One more request.
