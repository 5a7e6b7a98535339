# 2012: contacts or signers in a draft were dropped in silence

Status: fixed.

**Found by** a model testing the commands. `contacts` in the output of `revision show` passed `preview`, `sign` and `submit`, and no router learned of it.

**Cause.** So that a mesh file could serve as a draft, every key of one was accepted and ignored.

**Fix.** A draft with such a key is refused with its line, unless it is a whole mesh file. `sign` refuses one of those if it differs from `--mesh` in more than its questions. Where the draft is that very file no edit can be seen, so both commands say what a revision takes from a mesh file.

**Test.** `TestADraftWithWhatARevisionCannotCarryIsRefused` in `cli`.

**Cost.** A draft that is part of a mesh file, such as one without its `key`, needs its other settings taken out.
