# 2444: the alert of a partition outlived the router's mesh

Status: fixed.

**Found by** a model testing the operator's tools. A router whose last answer said `partition` was moved to a mesh of another name, and `TidepoolPartition` went on firing for the old one.

**Cause.** The rule holds the last label for a day, and matched it to the router alone. The same let a count of 1 in the old mesh hide a partition of the new.

**Fix.** It matches the mesh too.

**Test.** The case of a router that has moved, in `monitoring/alerts_test.yml`.

**Cost.** None. The alert still lasts for the ten minutes in which the rule holds a router to be present.
