# Journal

One entry for each design decision: the problem, the options tried with their numbers, and what went wrong. Figures are as measured then; [the manual](../README.md#documentation) describes today's product.

[bugs](bugs) has a file for each numbered bug, fixed or open: who found it, its cause, what was tried, its test and what the fix cost.

The README's [known issues](../README.md#known-issues) list the open ones.

## Seats

| Entry | Question |
| --- | --- |
| [seats](seats.md) | Why was the engine replaced, by what, and what went wrong first? |
| [seats-on-500-machines](seats-on-500-machines.md) | What do 100,000 real processes of the seats answer, and where does the time go? |
| [invariants-on-the-prototype](invariants-on-the-prototype.md) | Which invariants of the seats end wrong answers, and what does each cost? |
| [small-seats](small-seats.md) | What keeps seats from dwindling until one crash costs the mesh four ids? |
| [mesh-time-among-seats](mesh-time-among-seats.md) | How do routers without links keep one time, and know their error? |
| [who-was-connected-among-seats](who-was-connected-among-seats.md) | Why were answers of the seats wrong, what mended them, and which causes are left? |
| [label-at-every-step](label-at-every-step.md) | How does a side keep its label at every step, for almost no bytes? |
| [receipts-and-returns](receipts-and-returns.md) | What took the wrong answers of the seats down by four fifths, and how does a healed minority go on answering? |
| [reach-among-seats](reach-among-seats.md) | How do routers stay in one ring when some pairs cannot talk, or few are left? |
| [overload-among-seats](overload-among-seats.md) | What keeps an overload of the seats going, what ends it, and which storms are left? |
| [bytes-and-age-of-seats](bytes-and-age-of-seats.md) | Where do the bytes, the age and the memory of the seats go, and what did each saving gain? |
| [revisions-among-seats](revisions-among-seats.md) | How do seats change their questions, and carry wide records? |
| [questions-among-seats](questions-among-seats.md) | How do one-off questions ride on the passes of seats? |
| [features-under-seats](features-under-seats.md) | What broke for users when seats were made the default, and what is left before the switch? |
| [the-lab-learns-the-step](the-lab-learns-the-step.md) | How is every id of a short step graded, and quickly? |
| [the-step-read-again](the-step-read-again.md) | Did any check or test get looser with the step? |
| [histories-of-the-old-engine](histories-of-the-old-engine.md) | Which histories in the tests of the old engine can any engine play, and how do both fare? |

## Correctness after `b1624841`

| Entry | Question |
| --- | --- |
| [the-state-of-each-bug](the-state-of-each-bug.md) | Which bugs are fixed, were tried in vain, are beyond fixing, or were not reached? |
| [choosing-among-mends](choosing-among-mends.md) | Why were the mends of wrong counts shelved, and what did landing them cost? |
| [what-the-fixes-cost](what-the-fixes-cost.md) | What do all of these fixes cost together? |
| [twins-and-facts](twins-and-facts.md) | Which copy of a file can be trusted, and what must be written down instead of guessed? |
| [a-mark-that-releases-remove](a-mark-that-releases-remove.md) | How does a folder show that no earlier release has written its record? |
| [what-a-restore-trusts](what-a-restore-trusts.md) | How does a backup prove that it is whole, and what does a restore keep? |
| [order-of-writes](order-of-writes.md) | How does a write that was given up undo no later one, behind a relay too? |
| [units-of-numbers](units-of-numbers.md) | Which unit is a stored number in, if its router did not see it named? |
| [one-unit-for-a-name](one-unit-for-a-name.md) | What is left to infer, if no revision may change a unit? |
| [scripts-that-lost-their-triggers](scripts-that-lost-their-triggers.md) | Did five scripts that could not run hide a bug? |
| [life-of-a-question](life-of-a-question.md) | How does a stop reach everyone, and last? |
| [lists-and-their-routers](lists-and-their-routers.md) | How is a listed value shown to be a counted router's? |
| [questions-give-way](questions-give-way.md) | How do one-off questions spare the standing answer on slow lines? |
| [counting-before-the-first-count](counting-before-the-first-count.md) | How does a new mesh's minority know that it is one? |
| [roll-before-a-word](roll-before-a-word.md) | How does a router without an answer learn who is missing? |
| [doors](doors.md) | How do homes find a gateway that has moved? |
| [whose-queue-and-whose-loss](whose-queue-and-whose-loss.md) | When should a router behind a queue back off, and when send more? |
| [times-lived-twice](times-lived-twice.md) | How is a recording refused when the mesh's time goes back to it? |

## Correctness after `3d43e06`

| Entry | Question |
| --- | --- |
| [percentiles-without-bins](percentiles-without-bins.md) | How can a percentile be within 5%, and what if 400 districts do not fit? |
| [linear-regression](linear-regression.md), [model-score](model-score.md) | How does a fit get bounds, and how good is a classifier? |
| [members-privacy](members-privacy.md) | What stays on a router, also after damage or a restore? |
| [confirmed-writes](confirmed-writes.md) | What does an acknowledgement prove, and what if a file cannot be read? |
| [one-source-of-truth](one-source-of-truth.md) | Which key and which copy stand, and what if a write's outcome is unknown? |
| [ages-of-values](ages-of-values.md) | How old is a value, when no clock can be trusted? |
| [steering-and-leaping](steering-and-leaping.md) | When may mesh time leap? |
| [changing-questions](changing-questions.md) | When is a revision in force? |
| [label-by-names](label-by-names.md) | Whom do a leave, an operator's word and a birth speak of? |
| [words-by-counts](words-by-counts.md) | Whom does a word cover, if its router has no answer? |
| [undoing-the-fixes](undoing-the-fixes.md) | Does each test fail without its fix? |
| [wary-passes](wary-passes.md) | When does silence prove nothing? |
| [back-from-a-blackout](back-from-a-blackout.md) | May a router that was out of an epoch serve its answer? |
| [limits-in-the-checker](limits-in-the-checker.md) | How does the checker grant a limit without hiding a bug? |
| [falls-by-slot](falls-by-slot.md) | Whose silence does an outage explain? |
| [canvass](canvass.md) | How do mixers that have not met hear of each other? |

## The gossip engine

| Entry | Question |
| --- | --- |
| [exact-sums](exact-sums.md) | What do keepers swap, and what does a router get each step, in the fewest bytes? |
| [ties](ties.md) | Should ties replace the flood? |
| [gossip-engine](gossip-engine.md) | Why did gossip replace the tree, and who mixes? |
| [presence](presence.md) | Who was connected, and which side may serve what? |
| [wrong-among-several-seats](wrong-among-several-seats.md) | Why did seats answer wrongly in meshes of several seats? |
| [verdict](verdict.md) | Is a router that strayed in, out or in doubt? |
| [cheap-doubts](cheap-doubts.md) | Why did one doubt cost an id, and how does a result carry it now? |
| [long-list](long-list.md) | How does a result carry dozens of doubts, and what does a cut of a region cost? |
| [last-causes](last-causes.md) | What does a receipt prove, and which of the last mends gained anything by rate? |
| [fourth-id-on-real-processes](fourth-id-on-real-processes.md) | What did the audit show of a minority's wait? |
| [pass-after-a-heal](pass-after-a-heal.md) | How could a minority answer for an epoch in which its cut healed? |
| [fourth-reading](fourth-reading.md) | What did an independent reading find in the bridges, and in the mends for stalls? |
| [hand-in](hand-in.md) | How does every record reach a mixer, or leave a trace? |
| [finding-peers](finding-peers.md) | When is a router alone, whose clock rules among a few, and who mixes for a router that reaches few? |
| [addresses](addresses.md) | Why had routers of one side not heard of each other? |
| [left-out](left-out.md) | History: why were connected routers missing, and why did one doubt cost an id? |
| [hidden-cuts](hidden-cuts.md) | History: how did a long cut leave only one stray slot, and why did a lone clock leap? |
| [label-two-reasons](label-two-reasons.md) | When is a side a partition? |
| [label-by-founding](label-by-founding.md) | Which mesh is a memory of? |
| [stated-founding](stated-founding.md) | Who says that a mesh begins, how large it is, and which mesh it is? |
| [label-by-terms](label-by-terms.md) | Which of two memories is the later, whatever the clocks say? |
| [label-by-dates](label-by-dates.md) | What made labels wrong, and which findings were the checker's? |
| [label-from-counts](label-from-counts.md) | History: why was a label from falls alone not enough? |
| [roll-call](roll-call.md) | How is the error bounded when mixers fail? |
| [roll-call-search](roll-call-search.md) | Where did that argument break? |
| [bound-holes](bound-holes.md) | What if all who would report a term fail? |
| [lost-ids](lost-ids.md) | Why did one failed mixer cost everyone an id? |
| [storms](storms.md) | Why did a busy second cost five ids on 300 machines, and what stops retries from multiplying? |
| [sick-machines](sick-machines.md) | Why did a few full or stalling machines withhold the answer of all? |
| [stalled-strays](stalled-strays.md) | When does a router that slept through its search for a mixer owe a doubt? |
| [collapse](collapse.md) | Why did a swamped mesh stay swamped, and serve counts of one? |
| [where-the-time-goes](where-the-time-goes.md) | How far is a pass from its limit, and what do routers wait for? |
| [age-and-traffic](age-and-traffic.md) | Where do the seconds and the bytes go? |
| [ask-one-mixer](ask-one-mixer.md), [flows-and-accounts-search](flows-and-accounts-search.md) | Why did the cheaper engine, whose code is lost, lose to the flood? |
| [bounds](bounds.md) | How does one residual become an interval for each figure? |
| [balance-encoding](balance-encoding.md) | How small can a half be on the wire? |
| [reading](reading.md) | What comes from earlier work? |

## The program around it

| Entry | Question |
| --- | --- |
| [step-in-the-shell](step-in-the-shell.md) | What does an epoch that ends every few seconds change outside the engine, and what does it cost? |
| [what-a-process-costs](what-a-process-costs.md) | How many processes does one core carry, and which pauses do they notice? |
| [daemon](daemon.md), [shell-cost](shell-cost.md), [http-connections](http-connections.md) | How does it fit a router's core and memory? |
| [packet-format](packet-format.md) | How is a packet bound to its recipient and time? |
| [shared-addresses](shared-addresses.md) | What if one address is several routers? |
| [flash-and-keys](flash-and-keys.md), [flash-log](flash-log.md) | How are flash writes rationed, and where do keys live? |
| [packaging](packaging.md), [platform-check](platform-check.md) | What do the platforms allow and guarantee? |
| [input-files](input-files.md), [revising-and-first-questions](revising-and-first-questions.md) | How are mesh files, CSVs and revisions read and checked? |
| [live-fields](live-fields.md) | How does a router read fresh figures without wearing its flash, and when has one worsened? |
| [a-year-of-reports](a-year-of-reports.md) | How does a year of every field and group fit a router? |
| [page-and-metrics](page-and-metrics.md), [history-and-losses](history-and-losses.md), [losses-without-causes](losses-without-causes.md), [predictions](predictions.md) | What do members and operators see? |
| [second-look](second-look.md) | What still misled an operator on running processes? |
| [demo-relay](demo-relay.md) | How does the demo cut its mesh without root? |

## Testing

| Entry | Question |
| --- | --- |
| [simulator](simulator.md), [real-processes](real-processes.md) | How is one scenario played on many cores, or many machines? |
| [firm-silence](firm-silence.md) | How many unanswered asks prove that a router's own line failed? |
| [trial-of-a-line](trial-of-a-line.md) | How does a router prove a very poor line that still brings beats? |
| [bridges-on-links](bridges-on-links.md) | How do mixers know of a site when no canvass crosses its last path? |
| [bridges](bridges.md), [proof-of-out](proof-of-out.md), [ties-under-load](ties-under-load.md), [ties-suite](ties-suite.md), [rooms](rooms.md) | What was mended in the patch of ties, and what is left? |
| [questions](questions.md) | How does a one-off question ride on the pass? |
| [percentiles-without-bins](percentiles-without-bins.md), [linear-regression](linear-regression.md), [model-score](model-score.md), [members-privacy](members-privacy.md) | How are percentiles, fits and scores bounded, and what stays at home? |
| [embedding](embedding.md) | How does a program call the node inside it, and wait for an answer? |
| [rig](rig.md) | What did 30 to 300 real machines show that the simulator had not? |
| [simulating-seats](simulating-seats.md) | How does the simulator drive either engine, and what do 4 million routers cost it? |
| [replayed-machines](replayed-machines.md) | How does the simulator play 500 measured machines, and how close does it come? |
| [real-day](real-day.md) | What are real lines like, and what did they do to the tree? |
| [overlooked](overlooked.md) | How is a router found that was neither counted nor doubted? |
| [checker](checker.md), [audit](audit.md), [judges](judges.md) | What is a wrong answer, and who judges the judge? |
| [past-runs](past-runs.md) | What did earlier engines and audits measure? |
| [replaced-tests](replaced-tests.md) | Did the change of engine loosen any test? |
| [second-reading](second-reading.md) | Were the judges or the tests loosened after 612102d? |
| [third-reading](third-reading.md) | And after `05dba313`? |
| [ci-time](ci-time.md), [quick-tests](quick-tests.md) | How long do the tests take, and which run by default? |
| [last-check](last-check.md) | What did the check after the last fixes leave unexplained? |
| [recorded-check](recorded-check.md) | Did real processes keep the promises under faults, by a record of their clients? |
| [peers](peers.md), [serf](serf.md) | How are the alternatives measured fairly? |

## History: the tree

Until `cd93c17`, routers added up their records along a tree. These entries use its words, and their seeds and files belong to that commit.

| Entries | Subject |
| --- | --- |
| [fold-to-few-mixers](fold-to-few-mixers.md), [stripes-or-folding](stripes-or-folding.md) | Why the tree was chosen |
| [who-was-connected](who-was-connected.md), [silences](silences.md) | Noticing short cuts |
| [partition-label](partition-label.md), [large-mesh-label](large-mesh-label.md), [small-cuts](small-cuts.md), [reboot-wave-labels](reboot-wave-labels.md) | A label from rosters and stakes |
| [finding-a-side](finding-a-side.md), [joiners-and-pairs](joiners-and-pairs.md), [mingling](mingling.md), [moving-unawares](moving-unawares.md) | Sides that lose their members |
| [mesh-time](mesh-time.md) | Wrong clocks among few routers |
| [overload](overload.md), [slow-recoveries](slow-recoveries.md) | Retries as load, and recovering from loss |
| [swarm-tail](swarm-tail.md) | Working on one-in-a-million failures |
