# 3210: one slow router silences a side of half or less for good

Status: fixed. The ids that it costs at first are open, as [3161](3161-late-replies-of-routers-that-cannot-mix.md).

**Found by** a model that tested the changes to counting, on real processes. The fix of 3161 had brought it.

**How it showed.** Four of eight routers crashed as one more got a line that held packets for 1.1 E. The other three refused every id for as long as it ran, in six runs of six.

**Cause.** A reply that takes over an epoch and has no count stands for the usual count, until two round trips after the count fell. But only an answer records a fall, and the presumed count forbade every answer.

**Fix** (`late_replies.go`). A router that gets such a reply, and has missed two ids with no fall on record, asks for a count in all its probes until eight epochs after the last one.
A reply to such a probe that still has none stands for a side of two. So the presumption ends only once the sender has been asked, and a slow site still learns the count of the rest. Runs without replies that take over an epoch are unchanged.

**Cost.** Replies carry the last answer while a router asks. A slow site whose peers send no count can no longer be kept refusing by the presumption alone, which widens what is left of [3160](3160-a-site-behind-a-slow-uplink.md).
In the test's six meshes the side still refuses 8 to 12 ids, the last of them the 16th after the fall, with a hold of 3 E.

**Test.** `TestAFewSlowRoutersDoNotSilenceASideForGood` in `mixing`. Without the fix its first mesh refuses every id, and with it the first eleven.
On real processes the three now refuse the first nine ids, and answer the rest.
