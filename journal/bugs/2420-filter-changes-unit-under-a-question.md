# 2420, 2481, 2663: a revision changed what a running question's filter meant

Status: fixed.

**Found by** a model checking its record of clients' requests. `count where uplink < 20` said 3 in Mbit/s, and an exact 0 after a revision to kbit/s. Nothing in the answer showed why.

**Cause.** A question is its text, which each pass reads by its own revision. It ended only if that reading failed.

**Fix.** It also ends, with a `cause`, when a field that its filter compares with a number has another unit than in its answers so far, or than the router showed when it was given the question. A field's first unit is no change, as for records.

**2481, caused by that fix.** A model testing it found that a router which was slow to fetch an earlier revision took its arrival for a change, and ended the question everywhere.

**2663, caused by the first mend of that.** It let only the router that was asked end a question for a revision that had begun before it. Another model testing it restarted that router and submitted a revision late, and the question went on in the new unit.
That rule is deleted. A router now goes by the revision of its first answer to the question, so one that is behind has nothing to go by.

**Not chosen.** Converting the number needs a table of units, which Tidepool does not have.

**Test.** `TestARevisionEndsAQuestionWhoseFilterItGivesAnotherUnit` in `agenda`.

**Cost.** None. A text that is signed before such a revision and given after it is read in the new unit, as is a number that is typed then.
