# 1640: a record that is left with a small site's mixer is not counted

Status: fixed. The id is now refused, which is [1641](1641-site-of-ten-silences-a-thousand.md). If every canvass is lost too, [the receipts](2033-a-guest-of-the-other-side.md) name the circle.

**Found by** the model that mended [1620](1620-bridge-silences-a-shrunken-mesh.md).

Ten of 1,000 routers lose their paths to the rest, but for one each. For the next id the other 990 serve 987 to 989. That was one of three seeds from 49300.
`7dd1ba56` draws that seed differently and refuses the id, so it is not known whether it has the fault.

**The trace.** Two of the 990 handed in over their last paths, to two mixers of the site, and had receipts. Neither gave a doubt. Nobody sent a canvass in that pass: the rest were short by under 2%, which passes for the usual count.
A call of strays is not heeded under 2% either.

**Cause.** The site's mixers keep offering to the rest, who never reply, so they count as strained. A strained mixer stops before the point at which it would begin a canvass. The rest send none either, so neither circle hears of the other.

**Fix.** A strained mixer that keeps meeting the same few, and has under half of the last count, names its circle after 16 rounds.

| Six routers hand in over last paths to the site's mixers; 24 seeds from 49300 | Wrong | Refused |
| --- | --- | --- |
| Before | 17 | 6 |
| After, with a draft that counted the exchanges itself | 0 | 24 |

**A mistake.** The expected failure also dropped the canvasses on those paths, so it hid that none was sent, and this mend would not have turned it green.

**Cost.** No packet unless a few mixers are strained by themselves. It has not run on real processes.

**Test.** `TestRecordsThatAreLeftAtASmallSiteAreNotLeftOut` in `mixing`.
