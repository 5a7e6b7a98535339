# 2161: a number that is set before a router's first answer can be served in another unit

Status: open. The figure is wrong, against promise 3.

**Found by** a model trying to break the last fixes. A router had joined a new mesh that had no answer yet, and confirmed 20 while it showed Mbit/s. A revision changed the unit before that router's first answer, and the mesh served exactly 20 kbit/s.

**Cause.** A new router's numbers get their units with its first answer ([2141](2140-units-of-a-write.md)).

**Not tried, for lack of time.** A write on a joined router could take the unit shown. But a router has joined before it has fetched the mesh's revisions, so an installer that waits for that and then writes would get the mesh file's unit, which is 2141 again. The greeting tells a joiner whether its questions are the mesh's; the node should pass that on, and only the write's own values should take a unit by it.

**The way out.** Set the value again.

**Test.** `TestOpenANumberSetBeforeTheFirstAnswerKeepsItsUnit` in `daemon` is expected to fail.
