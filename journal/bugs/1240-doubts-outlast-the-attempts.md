# 1240: on full machines, doubts outlast a pass's attempts

Status: open, tried.

**Found by** [the run on 300 machines](../rig.md#300-machines-with-the-flood), and traced by a model in the simulator, with `open/full-machines.json`. That the real run failed in the same way is inferred.

**Cause.** A router behind a full queue gives a doubt to a few others, and withdraws it when its receipt comes after all. Of the doubts that still stood in a third attempt, about nine in ten had been withdrawn three times.
Those others passed each message on to whichever mixer spoke for them at that moment, and that changes during a pass. So the withdrawal often went to a mixer that never had the doubt.

| Answered, at 48 s | 6,000 routers, `spread` 0.66, 20 seeds from 26300 | `one-machine-too-slow`, 60 seeds |
| --- | --- | --- |
| Before | 70.4% | 85.3% |
| **A withdrawal goes where its doubt went** | 83.1% | 86.0% |
| That, and a mixer copies [every withdrawal](../patches/every-withdrawal-is-copied.patch) to its executors | 82.5% | 88.9%, with three wrong runs ([1241](1241-out-on-a-full-machine.md)) |

**New seeds show much less.** On 20 from 29100 the first column went from 72.4% to 75.9% with the mend alone. With the fix of 1084 too, as at `c6760b3`, it is 67.5%, at 198 B/s for 184. So that fix probably costs more on full machines than this mend gains. Neither has run on many machines.

**Wrong guess.** We first blamed lost copies between a mixer and its executors. Repeating those alone answered 33% for 47% at a `spread` of 0.75, over ten seeds, and both mends 39%.

**Since then,** [four more mends](../sick-machines.md) took the first column from 83.9% to 97.9% on new seeds. That entry says what is left, which is mostly not doubts.

[Two more](../stalled-strays.md) took `sick-machines` from 39% to 94%. They do nothing for `full-machines`.

**Tests.** `TestAWithdrawalGoesToEveryMixerThatGotItsDoubt`. `TestOpenMissingAnswer/1240-` in `internal/lab/sim` is expected to fail.
