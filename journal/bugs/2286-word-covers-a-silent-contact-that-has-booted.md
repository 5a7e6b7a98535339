# 2286: a forced word covered routers behind NAT that had booted

Status: fixed. On a side of over 255 the fix is that of [2288](2288-word-covers-a-contact-that-only-its-router-misses.md#large-sides).

**Found by** a model that was writing the test of [2284](2284-word-misses-routers-its-disk-never-knew.md). After a power cut all eight boot. Four are behind NAT, and do not dial the router that gets a forced `accept-losses`. They are lost before the first answer, and the rest said `whole`.

**Cause.** A small mesh saves its links as contacts. Those four were silent to that router, so its word covered them.

**Fix.** From a boot until the first answer, routers [pass on their tags](../counting-before-the-first-count.md), and a word covers none that has been heard of, unless that has answered its router and fallen silent since.

**Test.** `TestAWordWithoutAnAnswerCoversNoSilentContactThatOthersHear` in `labeltest`. It was not shown on real processes.

**Cost.** Up to about 500 bytes in a beat, until the first answer after a power cut. A router that boots and is lost again before such a word needs a second one, if it never answered the word's router.

## The search for other misjudged words

A pass goes by the word that leaves the least of a label, so one that is misjudged is enough for `whole`. [dense_labels.py](../recorder/dense_labels.py) drew 2,600 histories from seed 2280000, about a third of whose events were words. None said `whole` falsely.
The checker convicted one `partition`, in 2280447, as it does without these fixes. There 6 routers fall short of an answer of 2 with 6 joining, which is right by the promises. Why the checker overlooks that size was not traced.
One more case was then built by hand, and is open: [2288](2288-word-covers-a-contact-that-only-its-router-misses.md).
