# 804: one router served two values of `scope.side` for one id

Status: fixed.

**Found by** a model testing stalls on real processes, and once in [the check before the last](../last-check.md).

**Cause.** The name was drawn for each candidate, and a better attempt replaces a served answer.

**Fix.** The name is a hash of the epoch and the mixers' circle, which attempts share. If a later attempt has another circle, a router keeps the name that it has served.
The drawn number stays in the result, by which a mixer knows its own candidate and the simulator finds a witness.

**On the way.** Only keeping the first name would let neighbours differ whenever one of them had missed the first attempt.

**Test.** `TestABetterAttemptKeepsTheSidesName` in `internal/protocol/labeltest`.

**Cost.** None in bytes. Two sides share a name by chance once in 2³¹ epochs, where it was 2⁴⁸.
