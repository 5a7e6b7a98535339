# Does each test fail without its fix?

The Go tests of fourteen bugs were written with their fixes, and had never been seen to fail. A model undid each fix in a copy, one part at a time, and ran the test that the bug's file names.

The tests of 27, 127, 136, 167, 250, 252 and 253 failed for every part that was tried. In the other seven fixes, eleven parts could be taken out unnoticed. Each now has a test that was seen to fail without it.

| Bug | The part | Its test |
| --- | --- | --- |
| 26 | Mixers pass on that they met a misleading memory | The same, now through an exchange |
| 30 | Joiners are written off again | `TestJoinersThatOnlyTookOthersPlacesAreWrittenOff` |
| 128 | Joiners are offered dormant revisions | `TestADormantRevisionIsOffered` |
| 135 | A clone drops the origin; and the spent writes | `TestACloneKeepsOnlyTheContacts` |
| 220 | An offer is answered at once; a fragment earns several tries | `TestEachOfferIsAnsweredAtOnceAndAFragmentEarnsSeveralTries` |
| 251 | A word from ahead is not handed in | `TestAWordFromAheadMasksNoOtherWhileItIsHeld` |
| 251 | It is dropped | `TestAWordFromAheadIsDroppedThoughNoOtherIsGiven` |
| 251 | A word's file stays until the state holds its effect | `TestAWordIsNeededUntilTheDiskHoldsItsEffect` |
| 261 | Only a restarted router takes an address for one router | `TestNodesOfOneAddressThatAreCutOffBeforeTheFirstAnswerSayPartition` |

The test of 135 used a folder of the last release, which has no origin to drop. That of 251 played both halves in one history, where either half of the fix was enough.
