# 315: going back to the earlier key by the mesh file was ignored

Status: fixed.

**Found by** a model testing the operator's tools. After steps to a new key, and a start with that in the file, the first key was put back. Routers that had taken the steps kept the new one, and the mesh split. 3d43e06 does so too.

**Cause.** The saved keys remembered the file as it was at the last step, so an edit and its reversal looked like none.

**Fix.** A start saves what it made of an edit that follows the steps, and marks the keys as overruled after any other.

**Test.** `TestAnEditBackToAnEarlierKeyIsAnEdit` in `internal/daemon/durability`.

**On the way.** Always saving the resumed keys is simpler. But one start with another mesh's file would then erase the confirmed key, and the right file, which may still name a retired one, could not bring it back.

**Cost.** Two writes at the first start after an edit.
