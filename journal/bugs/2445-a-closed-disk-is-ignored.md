# 2445: a data disk of another user was ignored

Status: fixed.

**Found by** a model testing the operator's tools, with systemd 252 in an emulator. A dead router's disk was mounted under its replacement's running service, whose user had another number. The node went on with the folder beneath.

**Cause.** A folder that the node may not look into passed for one without files.

**Fix.** It passes for one with files. The node tries to start from it and ends, and the service's next start mends the owner.

**Test.** `TestAServiceEndsForADiskThatIsClosedToIt` in `internal/daemon/durability` runs the program up to its end. The finder's script was not run again.

**Cost.** A blank disk that is closed to the node ends it too.
