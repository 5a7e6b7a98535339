# 267: the guide's restore could empty the data folder
Status: fixed.

**Found by** a model testing the fix of [191](191-restore-keeps-newer-files.md), which caused it. With `lost+found` in the folder, `rm` deleted every file and failed, so nothing was copied. And a backup that had met a write could not be repeated, lacked `record`, and still passed for whole.

**Cause.** Both lines worked in place, and the restore destroyed before it had anything to put there.

**Fix.** A backup is made under another name and renamed when it is complete. A restore copies each of the node's files beside its place and renames it, and removes only those that the backup lacks. Either can be repeated. A restore that stops halfway leaves whole files, some old and some new, until it is repeated.

**Tests.** Those in `internal/daemon/durability/backup_linux_test.go` run the guide's lines with a subfolder, and fail each copy in turn. The reproduction passes in both its cases.

**Rejected.** Swapping the whole folder by a rename: it may be a mount point. `set -e`: the shell ignores it once someone appends `&& service tidepool start`.

**Cost.** Longer lines, and the restore names the node's files.
