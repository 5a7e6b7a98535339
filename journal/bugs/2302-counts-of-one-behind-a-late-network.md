# 2302: counts of one, and an expired answer, behind a late test network

Status: the counts are fixed for replies that take up to 32 epochs. The expired answer has not repeated.

**Found by** the model that traced [920](920-three-left-out-in-a-starved-reboot-wave.md).

The lab's network shared the nodes' cores, and ran 10 to 244 s late. Half of the nodes never joined, 42 counts of 1 were convicted, and at least one answer was served past its expiry by the lab's clock.

**Cause of the counts.** An envelope opens for at most 1.5 E after it was sealed. A router whose replies all take longer reads none, and answers for itself, labeled `partition`.
On real processes, each of two routers with a downlink of 2 E did so in all of 15 ids. Those with 0.36, 0.6 and 1.2 E never did.

**Fix** (`envelope/late.go`, `late_replies.go`). A reply that its envelope cannot bind is still read, and counts only as a late one: the router then refuses a count far under the sender's. A first argument that such a reply looks like a foreign packet was wrong, as another model pointed out: it is under the router's own key, and names its own nonce.
The sender's count takes another round trip to come. Until then it is taken for the usual one, and without it for two.
That left three holes: [3160](3160-a-site-behind-a-slow-uplink.md), [3161](3161-late-replies-of-routers-that-cannot-mix.md) and [3162](3162-late-replies-after-a-leap-back.md).

**On the way.** The first draft answered such a reply with a probe for that count. A recording must draw no packet, so the probes that go out anyway now ask.

**Cost.** A datagram that does not open is tried once more, and one in each 128th of an epoch 16 times more. Simulated days without such replies are the same to the byte.

**Left.** A short envelope has only two bits of its time, so each further two epochs cost another try. And a recorded reply passes for a late one, so whoever has some can make a cut-off minority refuse for as long as the window is. So it has an end. 32 epochs are 25 minutes by default.

**Tests.** `TestRoutersWhoseRepliesTakeEpochsDoNotAnswerForThemselves` in `mixing` replaces the expected failure, whose network dropped what no envelope opened. All four of its cases fail without the fix. `late_test.go` in `envelope` has the opening.

**On real processes,** one of eight routers had each packet held for up to ten epochs of 6 s. It served a count of 1 in 3 ids of 47 before the fix, and in none with it. No answer of either run's 586 was served past its expiry. The first report's run kept no record of its clocks, so that one cannot be traced further.

**Tried again.** 200 random scenarios of 6 to 14 routers held packets for up to 15 epochs, amid restarts and pauses. None served an expired answer, but they showed [3022](3022-a-prompt-few-amid-slow-lines.md). `TestOpenARouterWhoseRepliesComeAfterTheLatestDoesNotAnswerForItself` in `mixing` is expected to fail.
