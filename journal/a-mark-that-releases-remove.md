# A mark that earlier releases remove

**The problem.** An emptied or zeroed `record` names no version, so the spare beside it might be stale ([62](bugs/062-one-copy.md), [359](bugs/359-down-and-up-stale-files.md)). This release writes both before it confirms. The spare can be behind only if an earlier one has had the folder since.

| Option | Outcome |
| --- | --- |
| Always take the spare | Was bug 359: a replaced value came back |
| Number the versions | Not built. An earlier release would not raise the number |
| Compare the files' dates | Not built. A router's dates prove no order |
| A second name for the record's inode, which any release's rename would part from it | Not built. FAT has none, and a copy of the folder loses it |
| A field in `state`, which an earlier release would drop | Not built. That release may confirm a record while its ration allows no write of the state |
| **An empty file that is named like a leftover** | Taken |

All six releases remove `.record[0-9]*` as they open the folder, before any write, and the sync that confirms a write makes the removal last. So `.record0-spare-is-current` is there only if none has run since. It is made once the spare on disk equals the record.

A damaged record that still has a whole header goes by its checksum as before. A removed one is still only offered, since removing it is how an operator gives it up. Backups leave the mark out: it speaks for one folder, and a copy by `cp backup/*` would otherwise fail its manifest.

The same mark lets a spare stand in for a record or keys that [cannot be read](bugs/104-failed-read.md).

**Assumed** is that the earlier release's removal succeeds if its later write does. It fails if the disk is read-only at that start and writable later.
