# 3411: after Ctrl-C, the same signed text was refused until the next pass

Status: fixed.

**Found by** a model testing the clients, on real processes. `ask --signed` said "sign it again", though any router is to take a text as often as it is given, and the key may be elsewhere.

**Cause.** A run's id came from its text and first epoch, so the new run had the id of the stopped one.

**Fix.** It begins a pass later. If that id is taken too, it takes the next free one, and peers accept 256 of them.

**Test.** `TestASignedTextRunsAgainAfterEachStop` in `agenda`. The tester's case no longer shows on real processes.

**Cost.** The answer comes E/2 later. See also 3452 and 3453.
