# 2200: on OpenWrt the node could run as root

Status: fixed, and not tried under procd.

**Found by** a model that [read what the platform does](../platform-check.md).

**Cause.** A full flash can keep the user `tidepool` from being added, and procd takes root for a user that does not exist. The init script only logged that.

**Fix.** It then asks for `nobody`, and gives that user the files. Not starting would cost the router's values for as long as the flash is full.

**Test.** `TestTheNodeNeverRunsAsRootForLackOfItsUser` in `packaging`.

**Cost.** Until the user can be added, other services that run as `nobody` can read the mesh key.
