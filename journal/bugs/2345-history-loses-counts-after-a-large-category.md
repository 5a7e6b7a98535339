# 2345: the history loses a category's counts after a large one has come and gone

Status: open, not traced.

**Found by** a model testing the last fixes.

After a revision had added a category of over 64 values, and another had removed it, points of the history lacked another category's counts. It is a lead, with no control.

**Test.** None.
