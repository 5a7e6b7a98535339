# 2780: a revision that came late looks as if it had been in force all along

Status: open. It is a wrong figure, and the only known way to end it costs far more right ones.

**Found by** the model that rebuilt [the rules of units](../units-of-numbers.md), by reading.

**How it shows.** A revision changes a unit, and reaches a router only after its first epoch, because it was submitted late or the router was cut off. A number that was set in between is taken to be in the new unit, if it was stored by `b1624841` or earlier, or is a `--record` whose router joins afterwards. That release served it so too.

**Why.** The router holds a date and a first epoch. They are the same if the revision came in time and the number is in the new unit. Withholding both means that no number of an earlier release, and no `--record`, counts once a unit has or may have changed. That was [2141](2140-units-of-a-write.md).

**Near it.** Two operators on two sides of a cut can each give a field another first unit. A router that never hears of one of them, and whose number has no unit, takes the other. No revision can tell of one that its signer never saw.

**Test.** `TestOpenANumberOfTheLastReleaseTakesNoUnitThatWasSubmittedAfterIt` in `daemon` is the expected failure.
