# 602: a lone router's word is undone if it restarts before any answer

Status: open, tried.

**Found by** the models that mended bugs 339 and [620](620-lone-word-undone.md), whose remainder it is, and whose files have the attempts.

**How it shows.** After a power cut the only router up has the oldest disk, gets a forced `accept-losses`, and restarts. When others come, the side says `partition` until the word is repeated.

**Cause.** The disk holds a cautious date for the word, since nothing could correct a fast clock's after a restart. The others' counts are later than that.

**Test.** `TestOpenALoneRoutersWordOutlastsItsRestart` in `internal/protocol/labeltest`, expected to fail.
