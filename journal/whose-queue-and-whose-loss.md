# Whose queue, and whose loss

**The problem.** A router must send less into a queue and more over a lossy line, and it mistook each for the other.
In [59](bugs/059-crowds-and-host-limits.md) a crowd took a full queue for loss. In [881](bugs/881-slow-poor-lines-withhold-answers.md) a slow, lossy line took its loss for a queue.

## A queue that was always there

600 routers join 20, on 20 machines of 600 packets a second. Each row is one seed, at a 60 s epoch, and the crowd comes at 1.1.

| Option, by itself | First epoch that nearly all answer ends at | Most packets a router in a half epoch |
| --- | --- | --- |
| None | 6 | 1,832 |
| A thronged router introduces its callers to each other | Not by 5 | 1,755 |
| No doubts are sent on once there are countless | Not by 5 | 1,741 |
| The rate of a large mesh at every size | 5 | 1,706 |
| The usual round trip is at most E/130, where the links are slow too | 3 | 495 |
| That, where half of the links are faulty | 2.5 | 449 |
| That bound at E/180, always | 2.5 | 248 |
| **That bound at E/130, always** | 2.5 | 291 |

E/130 is what the promises assume, so it paces no mesh that they speak for. The conditions only delay the back-off.
The wrong guess, twice, was that the first 20 routers were the bottleneck. The doubts were the largest share of the packets, but a symptom.

## Loss behind a queue

Ten of 1,000 lose 70% and hold packets for up to 0.72 s. Each row adds to the last, on six to eight seeds from 57000, so five points mean little.

| Step | Answered |
| --- | --- |
| None | 43% |
| A router counts the beats that never came, behind a queue of its own. With the mends of [41](bugs/041-ordinary-day-refusals.md) | 74% |
| Three copies of a reservation for a lossy line that insists | 81% |
| Three copies of each request too. Not kept: they were paced like one | 76% |
| **Instead, a weak line with its own queue is not paced** | 97%, and 93% on eight new seeds |

On those new seeds, the counting and the pacing alone gave 82%.
The danger is a full machine, whose routers could pass for weak. `one-machine-too-slow` answered 93% before and after the counting, on six seeds, and `queued-lines` 66% before and after all steps, on three.
