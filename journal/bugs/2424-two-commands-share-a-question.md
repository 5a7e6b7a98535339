# 2424: one `ask` silently ended another's question

Status: fixed.

**Found by** a model checking its record of clients' requests. Two commands asked one text within a second. When one was interrupted, the other ended with exit code 0.

**Cause.** A signed text is one question however often it is given, and it differed only by a time in whole seconds.

**Fix.** The text also has the rest of that time, in a comment, which earlier releases accept. Commands that give one signed file still share its question, since a repeated request must not start two. One whose `--for` is ended by another now says so, and exits with 1.

**Test.** `TestTwoCommandsWithOneTextShareAQuestionOnlyIfItIsOneSignedText` in `cmd/tidepool`.

**Cost.** Twelve bytes in a question's text.
