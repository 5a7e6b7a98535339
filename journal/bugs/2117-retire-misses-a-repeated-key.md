# 2117: a key that was listed twice outlived its retirement

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** With a key twice in `accept_keys`, `key retire` was confirmed and the key still accepted.

**Cause.** Only its first copy was removed.

**Fix.** All are.

**Test.** `TestAKeyThatTheMeshFileListsTwiceIsRetiredInOneStep` in `internal/envelope`.

**Cost.** Nothing measurable.
