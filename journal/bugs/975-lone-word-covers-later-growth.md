# 975: a lone router's word covered routers that joined after it

Status: fixed. What is left is a form of the limit in 620.

**Found by** a model reading [620](620-lone-word-undone.md). After a power cut, the first router up got a forced `accept-losses` and ran on, cut off. The rest grew to 6 and lost power. Three booted, the cut healed, and the four said `whole`.

**Cause.** Until it restarted or had company, that router forgave a disk of any term, since its clock might be behind.

**Fix.** It forgives the terms up to the moment of the word, which it dates by its uptime and the present mesh time. It also forgives a term that lies in the future, since the clocks are then behind and order nothing.

**On the way.** Without the second part, the word did nothing if the time never came. And where the rest grew in the very id of the router's first answer, the two terms were equal and the lone one prevailed; the larger now does.

**Tests.** `TestTheWordOfARouterThatRunsOnAloneCoversNoneThatJoinedAfterIt` and `TestTheFirstRoutersWordActsThoughTheTimeNeverComes` in `internal/protocol/labeltest`. It was shown, and seen mended, on real processes.

**Cost.** One more form of 620, with stale clocks, which errs toward `partition`.
