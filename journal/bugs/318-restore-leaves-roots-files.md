# 318: a backup that had been off the router was restored as root's

Status: fixed.

**Found by** a model testing the operator's tools. The node could not read its files, said so, and stayed out.

**Cause.** The guide's line kept the backup's owner.

**Fix.** It gives each file to the folder's owner.

**Test.** `TestARestoreGivesTheFilesToTheFoldersOwner` in `internal/daemon/durability`.

**Cost.** Nothing measurable.
