# 2743: after a power cut from which all booted together, a polite stop was labeled

Status: fixed. The label erred toward `partition`, for up to the hours of a shortfall.

**Found by** the model that mended [135](135-clones-make-up-minority.md), in a test's control. Six lose power, boot within one id and say `whole`. One is stopped politely, and five say `partition`.

**Cause.** A router is [taken to have been in the size before a power cut](../label-by-names.md) only while its side has a label that began with the boot. A side that was whole at once never had one.

**Fix.** Its first answer says when a router had last gone by the disks, and the same rule applies.

**Tests.** `TestAPoliteStopAfterAllHaveBootedTogetherKeepsTheMeshWhole` in `labeltest` failed before. `TestAWrittenOffRouterThatBootsInAnothersPlaceHidesNoLossByLeaving` guards the other way.

**Cost.** Up to seven bytes, in one answer.
