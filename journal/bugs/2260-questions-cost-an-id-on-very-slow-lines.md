# 2260: on very slow lines, questions still cost an id now and then

Status: open. It is what [2061](2061-questions-silence-a-slow-mesh.md) left, against the manual's word that a question costs the standing answer no id.

**Found by** a model mending that bug, in a simulation of 40 routers with three questions. Over their first 16 ids, lines of 100 kbit/s lose 15% of the standing answers, and lines of 200 kbit/s 2.5%. Without questions they lose none.

**Cause.** At 100 kbit/s the standing pass alone takes over half of each line. Nothing shows that until long halves have been tried, and the queues of one round of them do not drain before the roll call.

**Tried.** Giving up for the turn after one or two late offers, and remembering that for eight epochs, did not save the first pass: see [the options](../questions-give-way.md). Measuring a line by the spacing of one message's fragments was not tried.

Nor was anything done about questions that get no answer within 2E amid faults, about one in ten in the swarm. Seed 710064 was not traced.

**Test.** `TestOpenQuestionsCostNoIDOnVerySlowUplinks` in `mixing` is an expected failure.
