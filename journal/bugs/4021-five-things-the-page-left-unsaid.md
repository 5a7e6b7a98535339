# 4021: five things that the page left unsaid or turned around

Status: fixed.

**Found by** a model that used the system as an operator would, on real processes.

**Cause.** Each was a state that the page had no words for.

**Fix.** An answer of under two routers, on a router with peers, is "Still joining" instead of a green "Whole mesh". A withheld value is treated like one that has lapsed, so every card marks it. A question's card has "Matching", its end and the node's cause. The hour and the day say when the node started.
Direction overrides and isolates are spelled out where text enters the page, as the commands do. Wrapping each name in `bdi` would have left the name itself reversed.

**Left.** The API gives a cause only if a revision or a lost date ended a question, so the page cannot tell one that was stopped from one that ran out.

**Test.** Those of `internal/api/page_states_test.go`, in a browser.
