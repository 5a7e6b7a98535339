# 312: an old word let new routers end a later label

Status: fixed.

**Found by** a model testing the operator's tools. The word was given on a whole mesh of 10. After a power cut, 3 returned with 7 new routers, and said `whole`.

**Cause.** The disks were older than the word, so it was applied again. It made every router of that pass old, and ended any minority.

**Fix.** A word holds how many routers were new or joining when it was given, and makes only so many old. It lowers the size that a minority is of, and the count decides whether the side still is one.

**Test.** `TestAnOldWordLetsNoLaterRoutersMakeUpAHalf` in `internal/protocol/labeltest`. The finder's script passes in both cases.

**On the way.** Keeping the minority only while a later fall stood failed, since new routers end a fall.

**Cost.** One byte in a word.
