# 344: a node that waited for a file began from the bare mount point

Status: fixed.

**Found by** a model testing the operator's tools. The operator unmounted the disk to mend it. The node began with its first record and a retired key, and later wrote that record over the confirmed one. 3d43e06 kept it.

**Cause.** Only writes checked where the path led.

**Fix.** That of [343](343-refused-write-deletes-record.md). A waiting node also takes up a disk that is mounted meanwhile.

**Test.** The same.

**Cost.** Nothing measurable.
