# The histories of the old engine

`mixing`, `presence` and `sampling` have 283 tests, many of them on a private simulator that goes when they do. Which of their histories can any engine be given, and how do the two fare?

| Tests | |
| --- | --- |
| 137 | have a scenario: one of 88 new files in `internal/lab/sim/testdata/histories`, or an older one |
| 113 | only made sense for the old mechanism |
| 33 | are not restated yet, since a file cannot say it or the seats cannot do it |

A scenario has the faults of its test, but not its aim at one packet: a crash "once it has pledged" became a crash a little later in each pass. So a seed is a weaker try than the test was.
The tests of `presence` and `sampling` feed evidence to one function. Each is listed with the history that its name or comment tells of, if any.

Sites and chains needed `against`, `only` and `at_least` in an event. With them the simulator also looks for the islands that a gateway's crash leaves.
It grants no time to meet across under 1% of the pairs, so the sites here have more paths than that, and the long chains are shorter. Then the promises bind from the first moment.

## What the seats got wrong

This section and the table are of `49cb5c3c`. [Reach among seats](reach-among-seats.md) has the mends, and [4101](bugs/4101-seats-leave-out-a-site.md) what is left.

They are wrong in 44 of the 88 new files, and the old engine in 3. They answer 76% on average, and it 68%, but their share includes wrong answers.

1. **Routers that reach the rest only by way of others are left out.** Of the 38 files with failed paths, 34 are wrong, most in every seed, and with `--turn 10` as well. One router with one path is enough (`site-of-one`).
   The rest serve a count without it from the first end after the fault. The old engine counts it or refuses. Halves that share one router with all paths, as in `one-bridge`, are right.
2. **Routers behind a slow line answer for themselves,** though replies reach them: `site-behind-a-slower-downlink`, `large-site-behind-a-slow-downlink`, `replies-to-one-take-seven-epochs`, `site-behind-a-slow-uplink`, `slow-site-as-time-leaps-back`.
3. **A minority answers before it has found all of itself.** `pair-finds-its-side-late` is wrong in 3 seeds of 6 even without its pair: 35 of 100 are cut off at `turn = 8`, and count 31 or 34.
4. **A connected router is missing beside others' trouble:** `four-keep-pausing` and `half-move-during-a-pass`, seed 1 of each, and the older `gateways-move-in-turn`, `links-die`, `full-hubs`, `wiped-with-a-hidden-seed` and `few-lose-nearly-all-packets`.
5. **They refuse far more** in `building-drops-briefly`, where six of 100 are gone for E/5, and answer nothing in `full-hubs`, `open-routers-pause` and `very-poor-line-as-the-epoch-begins`.

The seats ignored `revise` when this was measured, so their grade in the three files that have it says nothing. [They now take revisions](revisions-among-seats.md).

## What the tests play

`TestHistoryUnderSeats` plays all 88 on seats, each from its own seed. 84 must have no wrong answer. Four are expected failures, and seven of the others are so in some later seed.
Each must answer 80%, or four fifths of its least share in eight seeds. That is under 20% in four files, where seats refuse nearly everything after the fault.
`building-drops-briefly` misses its own floor. `crash-amid-stalls` and `blackout-after-a-mixer-crashes` have three calm epochs added, since no router had been eligible in any, and their floors meant nothing.

`TestHistory` plays each file's own seed on the default engine. It leaves out two folders:

- `large` has two meshes of 660.
- `open` has the five that the old engine fails. `crash-after-a-site-rejoins` is bug 2900, and `five-sleep-in-each-half-epoch` bug 3021.
  In the other three a line takes two epochs, and its site answers for itself in one or two ids, before any reply can have come. The old tests began after those ids.
  From inside that is a cut, but the promises let only a single router answer so. The checker was left as it is: either a site waits longer than any line can take, or the promise needs a word.

A floor is 0.1 where the test asked only for no wrong answer, which the ids before the fault meet. It is 0.2 to 0.75 where the test wanted answers, or one fault leaves time for them.
Three files with a fault in every pass first had 0.3, which their faults do not warrant and the old engine missed.

## Both engines

At `49cb5c3c`, with the default epoch, from each file's own seed. "Wrong" counts seeds.

| Scenario | Seeds | Old: wrong | Answered, % | Seats: wrong | Answered, % |
| --- | --- | --- | --- | --- | --- |
| [all-clocks-leap](../internal/lab/sim/testdata/histories/all-clocks-leap.json) | 5 | 0 | 20 | 0 | 16 |
| [all-stall-and-some-miss-the-end](../internal/lab/sim/testdata/histories/all-stall-and-some-miss-the-end.json) | 5 | 0 | 83 | 0 | 100 |
| [backups-are-cut-off](../internal/lab/sim/testdata/histories/backups-are-cut-off.json) | 5 | 0 | 24 | 0 | 56 |
| [backups-crash](../internal/lab/sim/testdata/histories/backups-crash.json) | 5 | 0 | 25 | 0 | 57 |
| [blackout-after-a-mixer-crashes](../internal/lab/sim/testdata/histories/blackout-after-a-mixer-crashes.json) | 5 | 0 | 100 | 0 | 100 |
| [blackout-while-mixers-restart](../internal/lab/sim/testdata/histories/blackout-while-mixers-restart.json) | 5 | 0 | 100 | 0 | 92 |
| [building-drops-briefly](../internal/lab/sim/testdata/histories/building-drops-briefly.json) | 5 | 0 | 98 | 0 | 63 |
| [chain-of-four](../internal/lab/sim/testdata/histories/chain-of-four.json) | 5 | 0 | 22 | **5** | 93 |
| [chain-of-three](../internal/lab/sim/testdata/histories/chain-of-three.json) | 5 | 0 | 22 | **5** | 46 |
| [chain-of-two](../internal/lab/sim/testdata/histories/chain-of-two.json) | 5 | 0 | 94 | **4** | 61 |
| [crash-after-a-brief-stall](../internal/lab/sim/testdata/histories/crash-after-a-brief-stall.json) | 5 | 0 | 100 | 0 | 100 |
| [crash-after-a-site-rejoins](../internal/lab/sim/testdata/histories/open/crash-after-a-site-rejoins.json) | 5 | 0 | 38 | **5** | 68 |
| [crash-amid-stalls](../internal/lab/sim/testdata/histories/crash-amid-stalls.json) | 5 | 0 | 100 | 0 | 100 |
| [crash-among-one-way-paths](../internal/lab/sim/testdata/histories/crash-among-one-way-paths.json) | 5 | 0 | 78 | 0 | 100 |
| [crash-of-forty](../internal/lab/sim/testdata/histories/crash-of-forty.json) | 5 | 0 | 100 | 0 | 94 |
| [crashes-amid-a-few-stalls](../internal/lab/sim/testdata/histories/crashes-amid-a-few-stalls.json) | 5 | 0 | 100 | 0 | 100 |
| [family-and-a-crowd](../internal/lab/sim/testdata/histories/family-and-a-crowd.json) | 5 | 0 | 13 | 0 | 14 |
| [family-crashes-in-turn](../internal/lab/sim/testdata/histories/family-crashes-in-turn.json) | 5 | 0 | 37 | 0 | 19 |
| [family-is-cut-off](../internal/lab/sim/testdata/histories/family-is-cut-off.json) | 5 | 0 | 26 | 0 | 20 |
| [family-of-a-small-mesh-crashes](../internal/lab/sim/testdata/histories/family-of-a-small-mesh-crashes.json) | 5 | 0 | 100 | 0 | 97 |
| [fan](../internal/lab/sim/testdata/histories/fan.json) | 5 | 0 | 92 | **5** | 66 |
| [few-mixers-are-cut-off](../internal/lab/sim/testdata/histories/few-mixers-are-cut-off.json) | 5 | 0 | 69 | 0 | 39 |
| [few-on-a-busy-core](../internal/lab/sim/testdata/histories/few-on-a-busy-core.json) | 5 | 0 | 78 | 0 | 79 |
| [five-sleep-in-each-half-epoch](../internal/lab/sim/testdata/histories/open/five-sleep-in-each-half-epoch.json) | 5 | 0 | 43 | 0 | 84 |
| [four-keep-pausing](../internal/lab/sim/testdata/histories/four-keep-pausing.json) | 5 | 0 | 85 | **1** | 55 |
| [gateway-crashes-epochs-later](../internal/lab/sim/testdata/histories/gateway-crashes-epochs-later.json) | 5 | 0 | 31 | **4** | 51 |
| [gateway-in-a-large-mesh-crashes](../internal/lab/sim/testdata/histories/large/gateway-in-a-large-mesh-crashes.json) | 2 | 0 | 58 | **2** | 70 |
| [gateway-of-a-large-site-crashes](../internal/lab/sim/testdata/histories/gateway-of-a-large-site-crashes.json) | 5 | 0 | 68 | **3** | 68 |
| [gateway-of-a-small-site-crashes](../internal/lab/sim/testdata/histories/gateway-of-a-small-site-crashes.json) | 5 | 0 | 75 | **3** | 80 |
| [gateway-of-a-stalling-site](../internal/lab/sim/testdata/histories/gateway-of-a-stalling-site.json) | 5 | 0 | 42 | **5** | 95 |
| [go-between-among-many-crashes](../internal/lab/sim/testdata/histories/go-between-among-many-crashes.json) | 5 | 0 | 79 | **4** | 91 |
| [go-between-crashes](../internal/lab/sim/testdata/histories/go-between-crashes.json) | 5 | 0 | 62 | **1** | 63 |
| [go-between-of-a-large-site-crashes](../internal/lab/sim/testdata/histories/go-between-of-a-large-site-crashes.json) | 5 | 0 | 62 | 0 | 49 |
| [go-between-works](../internal/lab/sim/testdata/histories/go-between-works.json) | 5 | 0 | 98 | **4** | 30 |
| [group-behind-a-lossy-chain](../internal/lab/sim/testdata/histories/group-behind-a-lossy-chain.json) | 5 | 0 | 22 | **5** | 67 |
| [half-crash-as-two-turn-slow](../internal/lab/sim/testdata/histories/open/half-crash-as-two-turn-slow.json) | 5 | **5** | 57 | **5** | 97 |
| [half-move-during-a-pass](../internal/lab/sim/testdata/histories/half-move-during-a-pass.json) | 5 | 0 | 98 | **1** | 82 |
| [half-on-a-busy-core](../internal/lab/sim/testdata/histories/half-on-a-busy-core.json) | 5 | 0 | 42 | 0 | 34 |
| [halves-with-three-paths](../internal/lab/sim/testdata/histories/halves-with-three-paths.json) | 5 | 0 | 60 | **5** | 68 |
| [heal-amid-some-loss](../internal/lab/sim/testdata/histories/heal-amid-some-loss.json) | 5 | 0 | 77 | 0 | 81 |
| [joiners-behind-nat-outgrow-two](../internal/lab/sim/testdata/histories/joiners-behind-nat-outgrow-two.json) | 5 | 0 | 100 | 0 | 100 |
| [joiners-fetch-a-revision](../internal/lab/sim/testdata/histories/joiners-fetch-a-revision.json) | 5 | 0 | 98 | 0 | 100 |
| [joiners-line-comes-up-late](../internal/lab/sim/testdata/histories/joiners-line-comes-up-late.json) | 5 | 0 | 100 | 0 | 100 |
| [ladder](../internal/lab/sim/testdata/histories/ladder.json) | 5 | 0 | 22 | **5** | 64 |
| [large-site-behind-a-slow-downlink](../internal/lab/sim/testdata/histories/large-site-behind-a-slow-downlink.json) | 5 | 0 | 43 | **5** | 53 |
| [late-copies-as-a-mixer-crashes](../internal/lab/sim/testdata/histories/late-copies-as-a-mixer-crashes.json) | 5 | 0 | 94 | 0 | 100 |
| [line-recovers-just-before-an-epoch](../internal/lab/sim/testdata/histories/line-recovers-just-before-an-epoch.json) | 5 | 0 | 89 | 0 | 88 |
| [lines-turn-slow-as-a-mixer-crashes](../internal/lab/sim/testdata/histories/lines-turn-slow-as-a-mixer-crashes.json) | 5 | 0 | 100 | 0 | 100 |
| [loss-begins-with-a-pass](../internal/lab/sim/testdata/histories/loss-begins-with-a-pass.json) | 5 | 0 | 78 | 0 | 97 |
| [lossy-line-crashes-after-the-blur](../internal/lab/sim/testdata/histories/lossy-line-crashes-after-the-blur.json) | 5 | 0 | 96 | 0 | 100 |
| [mixer-pauses](../internal/lab/sim/testdata/histories/mixer-pauses.json) | 5 | 0 | 100 | 0 | 100 |
| [nearly-all-peers-crash](../internal/lab/sim/testdata/histories/nearly-all-peers-crash.json) | 5 | 0 | 87 | 0 | 67 |
| [only-peers-crash](../internal/lab/sim/testdata/histories/only-peers-crash.json) | 5 | 0 | 91 | **5** | 85 |
| [pair-finds-its-side-late](../internal/lab/sim/testdata/histories/pair-finds-its-side-late.json) | 5 | 0 | 85 | **4** | 84 |
| [pair-is-cut-off](../internal/lab/sim/testdata/histories/pair-is-cut-off.json) | 5 | 0 | 97 | 0 | 81 |
| [record-behind-a-slow-upload](../internal/lab/sim/testdata/histories/record-behind-a-slow-upload.json) | 5 | 0 | 89 | 0 | 100 |
| [replays-beside-a-cut](../internal/lab/sim/testdata/histories/replays-beside-a-cut.json) | 5 | 0 | 91 | 0 | 68 |
| [replies-take-two-epochs](../internal/lab/sim/testdata/histories/open/replies-take-two-epochs.json) | 5 | **5** | 75 | **5** | 97 |
| [replies-to-one-take-seven-epochs](../internal/lab/sim/testdata/histories/replies-to-one-take-seven-epochs.json) | 5 | 0 | 96 | **5** | 99 |
| [revision-as-a-pass-starts](../internal/lab/sim/testdata/histories/revision-as-a-pass-starts.json) | 5 | 0 | 86 | 0 | 100 |
| [router-reaches-a-third](../internal/lab/sim/testdata/histories/router-reaches-a-third.json) | 5 | 0 | 98 | 0 | 83 |
| [second-cut-at-the-end](../internal/lab/sim/testdata/histories/second-cut-at-the-end.json) | 5 | 0 | 73 | 0 | 86 |
| [second-cut-at-the-end-of-many](../internal/lab/sim/testdata/histories/second-cut-at-the-end-of-many.json) | 5 | 0 | 58 | 0 | 84 |
| [silence-beside-a-fall](../internal/lab/sim/testdata/histories/silence-beside-a-fall.json) | 5 | 0 | 92 | 0 | 82 |
| [silence-where-few-are-open](../internal/lab/sim/testdata/histories/silence-where-few-are-open.json) | 5 | 0 | 86 | 0 | 93 |
| [site-behind-a-slow-downlink](../internal/lab/sim/testdata/histories/site-behind-a-slow-downlink.json) | 5 | 0 | 43 | 0 | 28 |
| [site-behind-a-slow-uplink](../internal/lab/sim/testdata/histories/site-behind-a-slow-uplink.json) | 5 | 0 | 73 | **1** | 73 |
| [site-behind-a-slower-downlink](../internal/lab/sim/testdata/histories/site-behind-a-slower-downlink.json) | 5 | 0 | 69 | **5** | 90 |
| [site-behind-a-very-slow-uplink](../internal/lab/sim/testdata/histories/open/site-behind-a-very-slow-uplink.json) | 5 | **5** | 75 | **5** | 97 |
| [site-beside-a-few-crashes](../internal/lab/sim/testdata/histories/site-beside-a-few-crashes.json) | 5 | 0 | 68 | **5** | 61 |
| [site-beside-five-crashes](../internal/lab/sim/testdata/histories/site-beside-five-crashes.json) | 5 | 0 | 62 | **5** | 57 |
| [site-beside-many-crashes](../internal/lab/sim/testdata/histories/site-beside-many-crashes.json) | 5 | 0 | 69 | **5** | 68 |
| [site-hears-the-rest](../internal/lab/sim/testdata/histories/site-hears-the-rest.json) | 5 | 0 | 29 | **5** | 79 |
| [site-hears-the-rest-amid-loss](../internal/lab/sim/testdata/histories/site-hears-the-rest-amid-loss.json) | 5 | 0 | 24 | **5** | 85 |
| [site-in-a-large-mesh](../internal/lab/sim/testdata/histories/large/site-in-a-large-mesh.json) | 2 | 0 | 14 | **2** | 90 |
| [site-is-heard-by-the-rest](../internal/lab/sim/testdata/histories/site-is-heard-by-the-rest.json) | 5 | 0 | 29 | **5** | 77 |
| [site-of-a-third-amid-loss](../internal/lab/sim/testdata/histories/site-of-a-third-amid-loss.json) | 5 | 0 | 27 | **5** | 85 |
| [site-of-eight](../internal/lab/sim/testdata/histories/site-of-eight.json) | 5 | 0 | 46 | **5** | 89 |
| [site-of-eight-by-four-paths](../internal/lab/sim/testdata/histories/site-of-eight-by-four-paths.json) | 5 | 0 | 37 | **5** | 90 |
| [site-of-four](../internal/lab/sim/testdata/histories/site-of-four.json) | 5 | 0 | 86 | **5** | 54 |
| [site-of-one](../internal/lab/sim/testdata/histories/site-of-one.json) | 5 | 0 | 83 | **3** | 99 |
| [site-of-two](../internal/lab/sim/testdata/histories/site-of-two.json) | 5 | 0 | 57 | **5** | 97 |
| [site-parts-just-before-an-end](../internal/lab/sim/testdata/histories/site-parts-just-before-an-end.json) | 5 | 0 | 57 | **5** | 93 |
| [slow-line-crashes-after-the-blur](../internal/lab/sim/testdata/histories/slow-line-crashes-after-the-blur.json) | 5 | 0 | 100 | 0 | 100 |
| [slow-site-as-time-leaps-back](../internal/lab/sim/testdata/histories/slow-site-as-time-leaps-back.json) | 5 | 0 | 39 | **3** | 41 |
| [slow-site-keeps-an-old-count](../internal/lab/sim/testdata/histories/slow-site-keeps-an-old-count.json) | 5 | 0 | 62 | 0 | 72 |
| [small-halves-with-one-path](../internal/lab/sim/testdata/histories/small-halves-with-one-path.json) | 5 | 0 | 85 | **5** | 60 |
| [two-sites-in-a-row](../internal/lab/sim/testdata/histories/two-sites-in-a-row.json) | 5 | 0 | 29 | **5** | 73 |
| [all-links-cut-near-the-end](../internal/lab/sim/testdata/cases/all-links-cut-near-the-end.json), older | 5 | 0 | 84 | 0 | 83 |
| [blackouts-as-passes-start](../internal/lab/sim/testdata/cases/blackouts-as-passes-start.json), older | 5 | 0 | 100 | 0 | 100 |
| [blackouts-long-after-a-fall](../internal/lab/sim/testdata/blackouts-long-after-a-fall.json), older | 5 | 0 | 65 | 0 | 97 |
| [crash-family](../scenarios/crash-family.json), older | 2 | 0 | 54 | 0 | 74 |
| [crash-mixer](../scenarios/crash-mixer.json), older | 2 | 0 | 100 | 0 | 100 |
| [crash-pairs](../scenarios/crash-pairs.json), older | 2 | 0 | 96 | 0 | 85 |
| [cut-before-first-answer](../internal/lab/sim/testdata/cut-before-first-answer.json), older | 2 | 0 | 83 | 0 | 89 |
| [cut-long](../scenarios/cut-long.json), older | 5 | 0 | 93 | 0 | 84 |
| [cut-one-mute](../internal/lab/sim/testdata/cut-one-mute.json), older | 5 | 0 | 100 | 0 | 100 |
| [cut-over-the-end-heals-in-the-pass](../internal/lab/sim/testdata/cases/cut-over-the-end-heals-in-the-pass.json), older | 5 | 0 | 58 | 0 | 72 |
| [few-lose-nearly-all-packets](../internal/lab/sim/testdata/few-lose-nearly-all-packets.json), older | 5 | 0 | 1 | **5** | 52 |
| [few-open-routers-left](../internal/lab/sim/testdata/few-open-routers-left.json), older | 5 | 0 | 91 | 0 | 93 |
| [full-hubs](../internal/lab/sim/testdata/cases/full-hubs.json), older | 2 | 0 | 100 | **1** | 0 |
| [gateways-move-in-turn](../internal/lab/sim/testdata/gateways-move-in-turn.json), older | 5 | 0 | 90 | **3** | 85 |
| [homes-numbered-alike](../scenarios/homes-numbered-alike.json), older | 5 | 0 | 99 | 0 | 100 |
| [joiners-outlive-all](../scenarios/joiners-outlive-all.json), older | 5 | 0 | 75 | 0 | 90 |
| [lines-turn-lossy](../internal/lab/sim/testdata/cases/lines-turn-lossy.json), older | 5 | 0 | 89 | 0 | 90 |
| [links-die](../internal/lab/sim/testdata/cases/links-die.json), older | 5 | 0 | 20 | **4** | 15 |
| [loss-none](../scenarios/loss-none.json), older | 2 | 0 | 100 | 0 | 100 |
| [members-die-seconds-after-a-join](../internal/lab/sim/testdata/cases/members-die-seconds-after-a-join.json), older | 5 | 0 | 81 | 0 | 46 |
| [one-bridge](../internal/lab/sim/testdata/cases/one-bridge.json), older | 5 | 0 | 81 | 0 | 100 |
| [one-marked-slot](../internal/lab/sim/testdata/cases/one-marked-slot.json), older | 5 | 0 | 90 | 0 | 87 |
| [one-way-cut-ends-as-the-epoch-begins](../internal/lab/sim/testdata/cases/one-way-cut-ends-as-the-epoch-begins.json), older | 5 | 0 | 100 | 0 | 100 |
| [one-way-cut-in-the-last-slot](../internal/lab/sim/testdata/cases/one-way-cut-in-the-last-slot.json), older | 5 | 0 | 76 | 0 | 47 |
| [open-routers-pause](../internal/lab/sim/testdata/cases/open-routers-pause.json), older | 2 | 0 | 63 | 0 | 0 |
| [revision-crosses-a-heal](../internal/lab/sim/testdata/revision-crosses-a-heal.json), older | 5 | 0 | 79 | 0 | 83 |
| [serves-the-other-side-after-a-drop](../internal/lab/sim/testdata/cases/serves-the-other-side-after-a-drop.json), older | 2 | 0 | 90 | 0 | 97 |
| [short-pauses](../internal/lab/sim/testdata/cases/short-pauses.json), older | 5 | 0 | 100 | 0 | 97 |
| [short-queues](../internal/lab/sim/testdata/short-queues.json), older | 5 | 0 | 100 | 0 | 100 |
| [silent-line-before-the-epoch](../internal/lab/sim/testdata/cases/silent-line-before-the-epoch.json), older | 5 | 0 | 92 | 0 | 99 |
| [sole-mixer-blacked-out](../internal/lab/sim/testdata/cases/sole-mixer-blacked-out.json), older | 5 | 0 | 93 | 0 | 90 |
| [stale-contacts-on-disk](../internal/lab/sim/testdata/cases/stale-contacts-on-disk.json), older | 5 | 0 | 84 | 0 | 91 |
| [swamped-among-slow-links](../internal/lab/sim/testdata/cases/swamped-among-slow-links.json), older | 5 | 0 | 60 | 0 | 98 |
| [very-poor-line-as-the-epoch-begins](../internal/lab/sim/testdata/cases/very-poor-line-as-the-epoch-begins.json), older | 5 | 0 | 78 | 0 | 0 |
| [wiped-with-a-hidden-seed](../internal/lab/sim/testdata/cases/wiped-with-a-hidden-seed.json), older | 5 | 0 | 86 | **2** | 79 |

## Each test

Those without a package are in `mixing`.

| Test | Scenarios, or why there is none |
| --- | --- |
| `TestARouterWithSeveralAddressesIsOneExecutor` | Not yet: a router has one address |
| `TestAFewHundredMixersOfALargeMeshGetEveryAttempt` | A unit test of the old mechanism |
| `TestAMixerGoesOnFromAHopelessSealByTheCountThatItClaims` | A unit test of the old mechanism |
| `TestAWatchCountsRoutersNotAddresses` | A unit test of the old mechanism |
| `TestAnAuditorIsToldOfTheRecordsOfAMixerThatFailsOnceItHasPledged` | Tests its witness; the seats' has its own test |
| `TestOneClockBeginsNoRevision` | Needs revisions; see [what is tested](revisions-among-seats.md#tests) |
| `TestAMeshOfOneBeginsWhatItsOperatorSubmits` | Needs revisions; see [what is tested](revisions-among-seats.md#tests) |
| `TestASiteOfSixDoesNotSilenceAMeshThatHasLostThree` | site-beside-a-few-crashes |
| `TestASiteWithTwoPathsDoesNotSilenceAMeshThatHasLostFive` | site-beside-five-crashes |
| `TestBridges` | site-of-one, site-of-two, site-of-four, site-of-eight, site-of-eight-by-four-paths, site-of-a-third-amid-loss, halves-with-three-paths, small-halves-with-one-path, two-sites-in-a-row, site-hears-the-rest, site-is-heard-by-the-rest, chain-of-four |
| `TestASiteThatALargeMeshHasMetIsNotLeftOut` | Not yet: under 1% of the pairs can talk, which the simulator grades only for `groups` |
| `TestABuildingThatDropsBrieflyCostsNoID` | building-drops-briefly |
| `TestAGatewayPassesOnTheOtherCircleHoweverOftenItHasHeardOfItsOwn` | gateway-of-a-large-site-crashes |
| `TestACountThatJoinersMayHaveMadeUpIsCanvassed` | A unit test of the old mechanism |
| `TestHardCases` | crash-mixer, crash-pairs, crash-family, mixer-pauses, pair-is-cut-off, backups-are-cut-off, late-copies-as-a-mixer-crashes |
| `TestTheFewMixersAreCutOffForTheHandIn` | few-mixers-are-cut-off |
| `TestExecutorsWithAnOutdatedWill` | Forges or loses one kind of its packets |
| `TestAMixerThatMetNobodyFails` | sole-mixer-blacked-out |
| `TestTheWholeMeshBlacksOutDuringTheRollCall` | blackout-after-a-mixer-crashes |
| `TestTheOnlyValueAboveZeroIsMixedAndThenLost` | About the rounding of its ledger |
| `TestTheLowestTokenSetsOutLate` | Forges or loses one kind of its packets |
| `TestHeavyLossEverywhere` | loss-begins-with-a-pass |
| `TestABlackoutSilencesAllWhoHaveSomethingToReport` | blackout-after-a-mixer-crashes |
| `TestRoutersThatStartTogetherAreOneSide` | loss-none |
| `TestExecutorsSplitTheirVotes` | Forges or loses one kind of its packets |
| `TestARouterBehindTwoGoBetweensWithholdsNoAnswer` | chain-of-two |
| `TestNobodyServesACountThatARevisionHasSplitAsACutHealed` | revision-crosses-a-heal |
| `TestAJoinerWhoseAsksOfItsOneLiveSeedAreLostIsNotLeftOut` | Not yet: a file cannot choose a router's contacts |
| `TestAJoinerWithDeadSeedsWhoseLineComesUpLateCostsNoAnswer` | joiners-line-comes-up-late |
| `TestACountThatOnlyTheLastAttemptMissesIsServed` | Counts its packets, attempts or roles |
| `TestABlackoutJustAfterTheFirstCopiesLeavesNobodyOut` | blackouts-as-passes-start |
| `TestALastWordIsCopiedThoughAnEarlyDoubtCameBefore` | Counts its packets, attempts or roles |
| `TestAFallIsAtLeastWhatTheCountHasLost` | A unit test of the old mechanism |
| `TestOpenARouterThatReachesAThirdOfTheMeshNamesNoGroup` | router-reaches-a-third |
| `TestAFamilyFails` | crash-family, family-is-cut-off, family-crashes-in-turn, family-and-a-crowd, backups-are-cut-off |
| `TestTheOnlyHoldersFailAfterARoutersOwnCopiesWereLost` | Forges or loses one kind of its packets |
| `TestMostOfAFamilyFailsAndThePassAnswers` | crash-family, family-is-cut-off, family-crashes-in-turn, family-and-a-crowd, backups-are-cut-off |
| `TestThreeExecutorsOfALiveMixerFail` | backups-crash |
| `TestAMixerFailsWithTheExecutorsThatDoNotLag` | Forges or loses one kind of its packets |
| `TestSearchOfFamilies` | family-and-a-crowd |
| `TestLinkedLeavesWhoseOtherPathsFailWithholdNoMean` | fan |
| `TestAMeanNearZeroIsServed` | Not yet: records cannot be negative |
| `TestARouterThatTakesACrashOfOthersForACutIsDoubted` | nearly-all-peers-crash |
| `FuzzReceive` | A unit test of the old mechanism |
| `TestASmallSiteWhoseGatewayFailsInItsFirstPassIsNotLeftOut` | gateway-of-a-small-site-crashes |
| `TestALargeSiteWhoseGatewayFailsInALaterPassIsNotLeftOut` | gateway-crashes-epochs-later |
| `TestALargeSiteWhoseGatewayFailsIsNotLeftOut` | gateway-of-a-large-site-crashes |
| `TestALargeSiteWhoseGatewayHasLongMixedWithBothIsNotLeftOut` | gateway-crashes-epochs-later |
| `TestTheCrashOfAsManyCostsNoID` | crash-of-forty |
| `TestASiteInALargeMeshWhoseGatewayFailsInItsFirstPassIsNotLeftOut` | gateway-in-a-large-mesh-crashes |
| `TestOpenASiteInALargeMeshWhoseGatewayFailsInItsFirstPassIsNeverLeftOut` | gateway-in-a-large-mesh-crashes |
| `TestOpenASiteInALargeMeshOfManyMixersWhoseGatewayFailsInItsFirstPassIsNotLeftOut` | gateway-in-a-large-mesh-crashes |
| `TestOpenASiteOfAMeshThatWasNeverCountedIsNotLeftOutWhenItsGatewayFails` | Forges or loses one kind of its packets |
| `TestTheOnlyMixerBetweenTwoGroupsFails` | go-between-crashes |
| `TestAGoBetweenFailsAfterItsFirstExchangeWithASite` | go-between-crashes |
| `TestAGoBetweenFailsAmongManyMixers` | go-between-among-many-crashes |
| `TestASiteIsCountedThroughAGoBetweenThatWorks` | go-between-works |
| `TestAGoBetweenFailsWhereNoRosterIsKept` | About an earlier release's packets |
| `TestTheGoBetweenOfALargeSiteFails` | go-between-of-a-large-site-crashes |
| `TestMixersThatKeepNoRosterCostNoAnswer` | About an earlier release's packets |
| `TestARouterThatHandsInToAnotherSideIsNotLeftOutOfItsOwn` | second-cut-at-the-end |
| `TestARouterWhoseMixerOnAnotherSideFallsSilentIsNotLeftOut` | second-cut-at-the-end |
| `TestARouterOfALargeSideWhoseMixerOnAnotherFallsSilentIsNotLeftOut` | second-cut-at-the-end-of-many |
| `TestAGuestOfALargeSideThatLosesItsCanvassIsNotLeftOut` | second-cut-at-the-end-of-many |
| `TestACrashAmongOneWayPathsCostsFewIDsUnderMoreSeeds` | crash-among-one-way-paths |
| `TestAJudgeThatSawLossDoesNotDoubtTheRoutersBackFromACut` | heal-amid-some-loss |
| `TestTheSealStrikesUnmarkedItemsUnlessAMixerMarksNone` | Forges or loses one kind of its packets |
| `TestATokenWhoseOwnerIsHardToDialGivesOneCircleOneName` | Forges or loses one kind of its packets |
| `TestAWardMayHideRecordsOnlyIfThreeOfItsFamilyAreSilent` | A unit test of the old mechanism |
| `TestAJudgeWithOpenLinksKnowsThatFewCanBeDialed` | silence-where-few-are-open |
| `TestAnAnswerIsJudgedThoughManyRoutersAreBlurred` | Tests the private simulator's own judge |
| `TestAJoinerWhoseLineComesUpLateCostsNoAnswer` | joiners-line-comes-up-late |
| `TestRoutersWhoseRepliesTakeEpochsDoNotAnswerForThemselves` | replies-take-two-epochs, replies-to-one-take-seven-epochs |
| `TestRoutersBehindASlowUplinkDoNotAnswerForThemselves` | site-behind-a-slow-uplink, site-behind-a-very-slow-uplink |
| `TestASlowSiteDoesNotAnswerForItselfAfterMeshTimeLeapsBack` | slow-site-as-time-leaps-back |
| `TestAGreetingWithACountIsNoLongerThan64Bytes` | A unit test of the old mechanism |
| `TestAnIDThatIsLostToALateRevisionIsBlamedOnIt` | Needs revisions; see [what is tested](revisions-among-seats.md#tests) |
| `TestARouterThatIsStillFetchingARevisionIsNotLeftOut` | Forges or loses one kind of its packets |
| `TestOpenARouterWhoseRepliesComeAfterTheLatestDoesNotAnswerForItself` | replies-to-one-take-seven-epochs |
| `TestListedDoubtsDoNotStakeTheAnswerOnTheLastAttempt` | Forges or loses one kind of its packets |
| `TestOneDoubtCostsNoAnswer` | Forges or loses one kind of its packets |
| `TestADoubtedOutlierStillCostsTheMean` | Forges or loses one kind of its packets |
| `TestOpenOneStrayCostsNoAnswer` | Forges or loses one kind of its packets |
| `TestTheDoubtOfARouterWithoutAMixerIsNotListed` | Forges or loses one kind of its packets |
| `TestOpenOneDoubtInASmallRegionCostsNoAnswer` | Forges or loses one kind of its packets |
| `TestAMeanNearZeroDoesNotMakeADoubtCostTheFractions` | Forges or loses one kind of its packets |
| `TestTheFirstDoubtsReachOneExecutorThatIsCutOff` | Forges or loses one kind of its packets |
| `TestAllDoubtsReachOneExecutorThatIsCutOff` | Forges or loses one kind of its packets |
| `TestMoreDoubtsThanADatagramHoldsCostNoAnswer` | Forges or loses one kind of its packets |
| `TestSixtyDoubtsCostNoAnswerAmidLoss` | Forges or loses one kind of its packets |
| `TestADoubtIsDroppedOnceTheHeirHasItsRecord` | Forges or loses one kind of its packets |
| `TestNodesOfOneAddressThatAreCutOffBeforeTheFirstAnswerSayPartition` | cut-before-first-answer |
| `TestMassIsConservedAtEveryStep` | A unit test of the old mechanism |
| `TestExchangesAreCountedWhileTheirPassLasts` | Counts its packets, attempts or roles |
| `TestAMixerThatGetsANewAddressInAPassHearsOfTheOtherCircle` | half-move-during-a-pass, gateways-move-in-turn |
| `TestADoubtGetsPastALinksMixerThatHasMoved` | Forges or loses one kind of its packets |
| `TestARouterWhoseLongPacketsAreLostIsNotLeftOut` | Not yet: no line drops packets by their length |
| `TestARouterServesOneResultForAnEpochAndWaitsALittleForTheBest` | Forges or loses one kind of its packets |
| `TestTheOnlyHoldersFailAndEveryDoubtIsLost` | Forges or loses one kind of its packets |
| `TestOpenACrashAfterASiteHasRejoinedCostsAtMostTwoIDs` | crash-after-a-site-rejoins |
| `TestOpenTheCrashOfAGatewayCostsAtMostTwoIDs` | gateway-crashes-epochs-later |
| `TestOpenFourRoutersThatKeepPausingDoNotSilenceTwelve` | four-keep-pausing |
| `TestOpenAJoinerWithFiveDeadSeedsWhoseLineComesUpLateCostsNoAnswer` | Not yet: a file cannot choose a router's contacts |
| `TestOpenMoreDoubtsThanAListHoldsCostNoAnswer` | Forges or loses one kind of its packets |
| `TestOpenAMixerFailsWithTwoExecutorsAndThePassAnswers` | backups-crash |
| `TestTwoExecutorsThatLoseTheRestOfTheirFamilyInheritNothing` | pair-is-cut-off |
| `TestOpenAnUnheardMixerFailsWithTheOnlyHoldersAndEveryDoubtIsLost` | Forges or loses one kind of its packets |
| `TestOpenALeapOfAllClocksCostsNoID` | all-clocks-leap |
| `TestOpenARevisionThatIsDueCostsNoID` | revision-as-a-pass-starts |
| `TestOpenARouterThatSleptThroughTwoSlotsServesEachID` | short-pauses |
| `TestOpenANewMeshAnswersWithinTwoEpochs` | Forges or loses one kind of its packets |
| `TestOpenEveryRouterMixes` | Counts its packets, attempts or roles |
| `TestOpenRunningRoutersAreCounted` | silent-line-before-the-epoch, few-lose-nearly-all-packets, all-stall-and-some-miss-the-end |
| `TestARevisionThatWasAnsweredUnderOutlastsUnsetClocks` | Needs revisions; see [what is tested](revisions-among-seats.md#tests) |
| `TestClocksThatWereAheadAlikeLeaveARevisionWaiting` | Needs revisions; see [what is tested](revisions-among-seats.md#tests) |
| `TestAMinoritysFastClocksLeaveARevisionWaiting` | Needs revisions; see [what is tested](revisions-among-seats.md#tests) |
| `TestOpenARouterWhoseFirstDoubtsAreLostByChanceIsNotLeftOut` | Forges or loses one kind of its packets |
| `TestASlowSiteDoesNotAnswerForItselfWhileTheRestRefuse` | Forges or loses one kind of its packets |
| `TestOpenALargeSlowSiteDoesNotAnswerForItselfWhileTheRestRefuse` | Forges or loses one kind of its packets |
| `TestOpenASlowSiteDoesNotAnswerForItselfBesideAnEarlierRelease` | About an earlier release's packets |
| `TestOpenASlowRouterCostsTheRestNoIDsAfterAFall` | half-crash-as-two-turn-slow |
| `TestOpenRoutersThatLackEachOthersAddressesAreAllCounted` | stale-contacts-on-disk |
| `TestOpenGroupsThatMeetThroughOneRouterAreAnswered` | one-bridge, site-hears-the-rest |
| `TestJoinersBehindNATDoNotMixByACountFromBeforeThem` | joiners-behind-nat-outgrow-two |
| `TestNoRouterOnTheOutskirtsIsLeftOut` | chain-of-four, ladder, fan, group-behind-a-lossy-chain |
| `TestLinkedLeavesBehindAGoBetweenWithholdNoMean` | fan |
| `TestOpenAChainOfThreeWithholdsNoAnswer` | chain-of-three |
| `TestThoseWhoMatchAWrongCandidateAreParted` | family-and-a-crowd |
| `TestABrokenInvariantOfTheRollCallPanics` | A unit test of the old mechanism |
| `TestAMinorityDoubtsAPairThatFindsItLate` | pair-finds-its-side-late |
| `TestAMinorityCountsAPairThatFindsItSoon` | pair-finds-its-side-late |
| `TestAMajorityDoubtsAPairWhoseSearchWasHeldUp` | Empties its budget from inside |
| `TestASilenceThatAFallExplainsIsDoubtedThoughItsJudgeCrashes` | silence-beside-a-fall |
| `TestASilenceIsDoubtedThoughItsJudgesFirstCopiesAreLostToo` | silence-beside-a-fall |
| `TestASilenceIsDoubtedThoughAllOfItsJudgesCopiesAreLost` | silence-beside-a-fall |
| `TestASilenceIsDoubtedThoughItsJudgeCrashesBeforeItsCanvass` | silence-beside-a-fall |
| `TestJoinersGetTheRevisionForTheirFirstEpoch` | joiners-fetch-a-revision |
| `TestARevisionThatComesAsThePassStartsSplitsNoAnswer` | revision-as-a-pass-starts |
| `TestRoutersWithOtherQuestionsHideNoRouterFromTheRest` | Needs revisions; see [what is tested](revisions-among-seats.md#tests) |
| `TestAMixerCopiesManyWideRecords` | Needs revisions; see [what is tested](revisions-among-seats.md#tests) |
| `TestAWideRecordGetsOverALossyLine` | Needs revisions; see [what is tested](revisions-among-seats.md#tests) |
| `TestAWrongClockAtBootMovesNoRevision` | Needs revisions; see [what is tested](revisions-among-seats.md#tests) |
| `TestQuestionsWhoseDigestsEndAlikeAreToldApart` | Needs revisions; see [what is tested](revisions-among-seats.md#tests) |
| `TestThoseWhoHearOfARevisionLastServeNoShortAnswer` | Forges or loses one kind of its packets |
| `TestARouterWhoseFewPeersFailUnnoticedIsNotLeftOut` | only-peers-crash |
| `TestOpenARouterThatKnowsNoneOfThoseItCouldDialIsNotLeftOut` | Not yet: a file cannot choose a router's contacts |
| `TestAMixerRepeatsLostCopiesBeforeItStartsAVigil` | Counts its packets, attempts or roles |
| `TestARouterWhoseLineRecoversJustBeforeAnEpochIsCounted` | line-recovers-just-before-an-epoch |
| `TestPacketsThatComeTwiceCostAMinorityNoAnswer` | replays-beside-a-cut |
| `TestMixersRepeatFewCallsBeforeAnyHasCome` | Counts its packets, attempts or roles |
| `TestMixersSpreadTheirCallsAfterAJam` | Counts its packets, attempts or roles |
| `TestEveryAskForAMixerSaysThatARecordIsToCome` | Counts its packets, attempts or roles |
| `TestManyMixersThatFailHideNoGroupFromTheRoster` | A unit test of the old mechanism |
| `TestAScoreIsThatOfEachRouterLeftOutInTurn` | Not yet: no file has a scored model |
| `TestSearch` | Random faults at its packets; the swarm is the like |
| `TestSomeMixerNamesWhyAPassWasLost` | Counts its packets, attempts or roles |
| `TestADoubtWhoseReceiptsAreLostCostsNoAnswer` | Forges or loses one kind of its packets |
| `TestARecordThatReachesTwoMixersCountsOnce` | homes-numbered-alike |
| `TestARouterGoesByNoReceiptButItsOwn` | homes-numbered-alike |
| `TestAWillGivesEachPlaceToOneRouter` | Counts its packets, attempts or roles |
| `TestEveryAcknowledgementNamesItsReceiver` | Counts its packets, attempts or roles |
| `TestAFamilyWithUnderFourExecutorsFails` | family-of-a-small-mesh-crashes |
| `TestTheOnlyPartnerOfAMixerWithoutExecutorsFails` | Forges or loses one kind of its packets |
| `TestTheShortWillOfAMixerThatGaveUpCostsNoAnswer` | Forges or loses one kind of its packets |
| `TestShortWillsCostACalmPassNoCopy` | Counts its packets, attempts or roles |
| `TestOpenASiteOfTenCostsAThousandNothing` | Not yet: under 1% of the pairs can talk, which the simulator grades only for `groups` |
| `TestRecordsAtASmallSiteThatLosesItsCanvassesAreNotLeftOut` | Not yet: under 1% of the pairs can talk, which the simulator grades only for `groups` |
| `TestRecordsThatAreLeftAtASmallSiteAreNotLeftOut` | Not yet: under 1% of the pairs can talk, which the simulator grades only for `groups` |
| `TestASiteThatLosesItsDirectPathsIsNotLeftOut` | site-of-four |
| `TestASiteWhosePathsFailJustBeforeAPassIsNotLeftOut` | site-parts-just-before-an-end |
| `TestTheSearchForALastPathDoesNotPassForACut` | site-of-one, site-of-two, site-of-eight |
| `TestASiteThatStillHearsTheRestIsNotLeftOut` | site-hears-the-rest |
| `TestASiteWithOneMixerIsNotLeftOutAmidLoss` | site-of-a-third-amid-loss |
| `TestASiteThatStillHearsTheRestAmidLossIsNotLeftOut` | site-hears-the-rest-amid-loss |
| `TestASiteWhoseLastPathLosesItsCanvassIsNotLeftOut` | Forges or loses one kind of its packets |
| `TestASiteThatLosesItsFirstCanvassIsNotLeftOut` | Forges or loses one kind of its packets |
| `TestASmallSiteThatLosesItsFirstCanvassIsNotLeftOut` | Forges or loses one kind of its packets |
| `TestOpenASiteWhosePathsFailEarlierAndThatLosesItsCanvassIsNotLeftOut` | Forges or loses one kind of its packets |
| `TestOpenASiteInALargeMeshThatLosesItsCanvassIsNotLeftOut` | site-in-a-large-mesh |
| `TestACrashAmongOneWayPathsCostsFewIDs` | crash-among-one-way-paths |
| `TestARouterOnASlowLineThatCrashesAfterTheBlurIsNotLeftOut` | slow-line-crashes-after-the-blur, lossy-line-crashes-after-the-blur |
| `TestASiteBehindASlowDownlinkDoesNotAnswerForItself` | site-behind-a-slow-downlink, site-behind-a-slower-downlink |
| `TestALargeSiteBehindASlowDownlinkDoesNotAnswerForItself` | large-site-behind-a-slow-downlink |
| `TestAnOldCountFromASlowSiteDoesNotSilenceTheRest` | slow-site-keeps-an-old-count |
| `TestAFewSlowRoutersDoNotSilenceASideForGood` | half-crash-as-two-turn-slow |
| `TestQuestionsGiveWayOnSlowUplinks` | Not yet: no line has a rate |
| `TestQuestionsCostNoIDOnVerySlowUplinks` | Not yet: no line has a rate |
| `TestLongAcceptsAreSeldomRepeatedInHasteOnVerySlowUplinks` | Not yet: no line has a rate |
| `TestOpenQuestionsAreAnsweredOnVerySlowUplinks` | Not yet: no line has a rate |
| `TestIDsThatFaultsHaveCostTakeNoLaterAnswerFromTheQuestions` | Not yet: the seats have no one-off questions |
| `TestARouterWithASlowUploadIsCountedWithTheRecordThatItHeldAtTheEnd` | record-behind-a-slow-upload |
| `TestASmallSiteDoesNotSilenceAMeshThatHasShrunk` | site-beside-many-crashes |
| `TestAFewRoutersOnABusyCoreAreCountedOrTheIDIsRefused` | few-on-a-busy-core |
| `TestAMeshWithChurnAnswersWhileSomeRoutersKeepStalling` | crashes-amid-a-few-stalls |
| `TestARouterThatFirstStallsThroughTheHandInIsDoubtedIfManyHaveStalled` | all-stall-and-some-miss-the-end |
| `TestARouterIsDoubtedIfItsPauseAfterAnIdleSlotMayHaveBeenShort` | all-stall-and-some-miss-the-end |
| `TestOpenRoutersThatKeepSleepingThroughSlotsDoNotSilenceTheRest` | five-sleep-in-each-half-epoch |
| `TestACrashAfterABriefStallCostsNoAnswer` | crash-after-a-brief-stall |
| `TestTheGatewayOfAStalledSiteIsNotLeftOut` | gateway-of-a-stalling-site |
| `TestOneStalledRouterCostsNoAnswer` | Forges or loses one kind of its packets |
| `TestTheLateRecordOfAStalledRouterCostsNoAttempt` | Forges or loses one kind of its packets |
| `TestAMeshThatStallsAsAWholeLeavesNobodyOut` | all-stall-and-some-miss-the-end |
| `TestAMeshThatKeepsStallingAnswersAgainAfterACrash` | crash-amid-stalls |
| `TestACrashCostsAMeshThatKeepsStallingOneID` | crash-amid-stalls |
| `TestAMeshThatKeepsStallingWaitsForRoutersThatReserve` | all-stall-and-some-miss-the-end |
| `TestALargerMeshThatStallsAsAWholeLeavesNotEvenOneOut` | all-stall-and-some-miss-the-end |
| `TestRoutersOnABusyCoreAreCountedOrTheIDIsRefused` | half-on-a-busy-core |
| `TestAMixingThatCannotGrowCalmEndsOnceItStandsStill` | Counts its packets, attempts or roles |
| `TestLostRepliesDoNotDrainTheStrainOfAPair` | Counts its packets, attempts or roles |
| `TestLostRepliesDoNotDrainTheStrainOfSeveralMixers` | Counts its packets, attempts or roles |
| `TestARouterWhoseRoundTripsAllFailByChanceIsNotLeftOut` | Forges or loses one kind of its packets |
| `TestARouterWhoseLinePassesOnlyBeatsIsNotLeftOut` | Not yet: no line drops packets by their length |
| `TestALossyRouterSendsItsRecord46TimesWhileAMixerCouldStillReportIt` | Counts its packets, attempts or roles |
| `TestARouterWhoseLineTurnsSlowAsItsMixerCrashesIsNotLeftOut` | lines-turn-slow-as-a-mixer-crashes |
| `TestAJoinerThatVolunteersWithoutAMeasureIsSaidToBeJoining` | Forges or loses one kind of its packets |
| `TestAMixerThatMissedMostOfTheMixingNamesNoOtherCircle` | Counts its packets, attempts or roles |
| `TestOpenTwoMixersThatAreBrieflyCutOffTogetherCostNoAnswer` | pair-is-cut-off |
| `TestAMixerThatHasRebootedLeavesAnEarlierBlackoutToItsExecutors` | blackout-while-mixers-restart |
| `presence.TestAsksThatWereWithheldProveNothing` | A unit test of the old mechanism |
| `presence.TestARouterWhoseRecordMayBeCountedDoesNotCallItselfUncovered` | serves-the-other-side-after-a-drop |
| `presence.TestALittleLossCostsATurnOnlyAmongCleanLinks` | A unit test of the old mechanism |
| `presence.TestARouterBehindItsOwnQueueLearnsWhetherItLosesPacketsToo` | A unit test of the old mechanism |
| `presence.TestAFallExplainsOnlyTheSearchThatFollowsIt` | blackouts-long-after-a-fall |
| `presence.TestWhereFewCanBeDialedAnyFallExplainsASearch` | silence-where-few-are-open |
| `presence.TestASmallFallExplainsTheSilenceOfARouterThatReachedFew` | only-peers-crash |
| `presence.TestNoRouterKeepsTheTagOfItsWinner` | A unit test of the old mechanism |
| `presence.TestWhatAMixerMakesOfItsLinks` | A unit test of the old mechanism |
| `presence.TestAWinnerThatEndedAnEpochAloneNamesItself` | one-way-cut-in-the-last-slot |
| `presence.TestARouterThatWasAloneUntilTheEpochBegan` | one-way-cut-ends-as-the-epoch-begins |
| `presence.TestAJoinersFirstAsksAreProofOnlyIfTheyAreAsManyAsAnyRouters` | joiners-line-comes-up-late |
| `presence.TestAsksOfTheDeadAddNothingToAProof` | links-die |
| `presence.TestAMarkedWinnerOutOfOfficeIsProofOnlyIfLinksHaveMissedManyBeats` | one-marked-slot |
| `presence.TestProbesThatGoOnFailingInCompanyTakeTheWeightOutOfASilence` | open-routers-pause |
| `presence.TestAProofHoldsForAMeshOfManyBadLines` | A unit test of the old mechanism |
| `presence.TestAFewRepliesBehindAQueueProveNoPoorLine` | A unit test of the old mechanism |
| `presence.TestOneSilentSlotBesideAQueueProvesNothing` | A unit test of the old mechanism |
| `presence.TestAShortQueueHoldsUpASounding` | short-queues |
| `presence.TestAQueueShowsThatBuildsUpWithinASlot` | A unit test of the old mechanism |
| `presence.TestABriefRivalIsNoProofOfACutWhereOnlyTheLinksHaveQueues` | A unit test of the old mechanism |
| `presence.TestABriefRivalBehindAQueueIsNoProofOfACut` | A unit test of the old mechanism |
| `presence.TestALinksWordTakesTheMarkOffARivalBehindAQueue` | A unit test of the old mechanism |
| `presence.TestWhoSeeksTheWinner` | A unit test of the old mechanism |
| `presence.TestASilenceIsProofOnlyIfNoLineOutsideABlurWouldShowIt` | lines-turn-lossy |
| `presence.TestARouterAloneMakesUpTheProofWithinTheSlotAndWithoutABurst` | A unit test of the old mechanism |
| `presence.TestBehindAQueueARouterInsistsOnlyAfterASlotOfHearingNothing` | A unit test of the old mechanism |
| `presence.TestALongSilenceRenewsItsProofBeforeThatIsForgotten` | A unit test of the old mechanism |
| `presence.TestProbesInVainMakeNoProofOfAWinnerThatIsNotInOffice` | A unit test of the old mechanism |
| `presence.TestASlotInWhichASearchFindsNobodyIsNoProof` | all-links-cut-near-the-end |
| `presence.TestARouterThatStraysOnAVeryPoorLineProvesThatInCompany` | very-poor-line-as-the-epoch-begins |
| `presence.TestATrialLeavesInARouterThatIsInWithoutIt` | A unit test of the old mechanism |
| `presence.TestALineIsSuspectedOnceASlotsProbesWereInVain` | A unit test of the old mechanism |
| `presence.TestALateTestimonyMustAgreeInTheLastSlot` | A unit test of the old mechanism |
| `presence.TestTheJudgesOwnSignsOfACut` | A unit test of the old mechanism |
| `presence.TestJudge` | A unit test of the old mechanism |
| `presence.TestSilenceAloneIsNoProof` | A unit test of the old mechanism |
| `presence.TestAHubAwaitsEachOfHundredsOfLinks` | full-hubs |
| `presence.TestOneLinkOnTheMeasuresSideVouchesForASlotAlone` | A unit test of the old mechanism |
| `presence.TestALinkVouchesOnlyForWhatItHadHeardWhenTheSlotEnded` | A unit test of the old mechanism |
| `presence.TestALinkVouchesForAWinnerThatCameAfterItsSlot` | A unit test of the old mechanism |
| `presence.TestALineThatHoldsPacketsIsOutAndNotInDoubt` | swamped-among-slow-links |
| `presence.TestALastSlotAloneIsMarkedIfLinksDenyHavingHeardTheRouter` | cut-over-the-end-heals-in-the-pass |
| `sampling.TestAJoinerWhoseContactIsSilentProbesACallerWithinTheBlur` | wiped-with-a-hidden-seed |
| `sampling.TestADoorThatAnswersIsAContactAndTheFirstToBeAskedAfterALoss` | A unit test of the old mechanism |
| `sampling.TestADoorThatStaysShutIsNoContactAndIsLeftAlone` | A unit test of the old mechanism |
| `sampling.TestARelayOnLoopbackIsNotBypassed` | A unit test of the old mechanism |
| `sampling.TestAJoinerIsOrphanedUnlessAMemberHasAnsweredItLateEnough` | members-die-seconds-after-a-join |
| `sampling.TestDeadContactsDoNotKeepAJoinerOnAGoodLineFresh` | joiners-outlive-all |
| `sampling.TestAMemberWithoutRoomSettlesNoJoiner` | A unit test of the old mechanism |
| `sampling.TestAHemmedRouterAsksAgainWhomItHasLatelyHeard` | few-open-routers-left |
| `sampling.TestANeighbourProvesNothingInAMeshOfPublicAddresses` | homes-numbered-alike |
| `sampling.TestAHomeWhoseMeshHasNoCountGoesByTheRoutersThatItHasHeardOf` | A unit test of the old mechanism |
| `sampling.TestAJoinerKeepsEachAddressThatItIsTold` | A unit test of the old mechanism |
| `sampling.TestOpenAHubBehindAnAnycastContactJoins` | Not yet: a file cannot choose a router's contacts |
| `sampling.TestOpenADeadContactIsSoonLeftAlone` | Not yet: a file cannot choose a router's contacts |
| `sampling.TestAProofByFewRepliersAsksEveryContactOnce` | A unit test of the old mechanism |
| `sampling.TestARouterIsAloneOnlyInAnEpochWithoutAReply` | lines-turn-lossy |
| `sampling.TestOnlyASmallMeshPassesNewsOnAndOnlyForTwoSlots` | A unit test of the old mechanism |
| `sampling.TestASilentSeedIsRetriedForEverButNotFlooded` | Not yet: a file cannot choose a router's contacts |
| `sampling.TestASeedThatNoOtherRouterKnowsIsWaitedFor` | Not yet: a file cannot choose a router's contacts |
| `sampling.TestTheContactLostLastIsNotLostAmongTheDead` | cut-long |
| `sampling.TestASeedThatLeadsBackIsLeftAloneAndThenTriedAgain` | Not yet: a file cannot choose a router's contacts |
| `sampling.TestARouterWithoutLinksOrBudgetStillProbesInEverySlot` | A unit test of the old mechanism |
| `sampling.TestAnotherUnansweredRouterShowsLossOnlyIfNobodyIsHeardSteadily` | cut-one-mute |
