# What a restore trusts

`restore` copied whatever it found, to wherever it guessed ([2001](bugs/2001-restore-takes-a-damaged-backup.md), [2002](bugs/2002-restore-goes-astray.md), [2022](bugs/2022-failed-restore-shares-withheld.md)).

## That a backup is whole

Each file has a checksum, but nothing showed that one was missing.

| Option | Outcome |
| --- | --- |
| One archive file | Not built. Earlier releases could not read it, and their backups need the other code anyway |
| A manifest, written last | Not built. A killed backup would look like an earlier release's |
| **A manifest first, and the token last** | Taken. Every release refuses a draft for lack of a token, and this one also a partial copy |

A backup without a manifest proves nothing, so it takes no record away. What a killed backup of `b1624841` leaves is refused by the random number in its name. Refusing every name that ends in nine or ten digits also refused Unix times ([2123](bugs/2123-backup-dead-ends.md)). Sparing those by their first digits let 7% of the drafts through ([2128](bugs/2128-killed-backup-passes-for-dated.md)). Comparing with the folder's own time lets through one in 2,000.

A damaged backup may be the only one. Skipping its bad files would again report success for a loss. My first advice, to remove them, shared withheld values ([2120](bugs/2120-advice-shares-withheld.md)). The operator now marks each as lost, and the node treats it as if it had found the damage itself.

## Which is later, the folder or the backup

Neither dates nor tokens tell. The folder may come from an image, from an earlier backup or from yesterday, and a token may have been replaced. So the restore merges in the safe direction:

| | Rule | Cost |
| --- | --- | --- |
| Withheld fields | Those of both | A later `share` must be repeated |
| The name | The folder's, unless its settings are an image's or it has none | An earlier backup's name outlasts the restore of a later one |
| Keys | The folder's, if it has retired one of the backup's or the backup has none | A `retire` is undone only by `key install` |
| A founding | Never restored | `found` again, if the mesh never answered |

Going by the token brought back a removed name ([2122](bugs/2122-restore-revives-a-name.md)). On a new disk nothing knows what was retired or withheld since the backup, and the command says to check both. The same holds for privacy settings that the folder has lost.

## An interruption

Building a new folder and swapping it in would be one step, but the data folder may be a mount point, and may hold other files. Writing `privacy` first would cover one pair of files, and not a feeder that fills an empty record. So a marker stops the node. An error takes everything back, and removes the marker too if a node had run there before.
