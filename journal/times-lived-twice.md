# Times that are lived twice

**The problem.** A packet to a stranger is bound to an address and a time. After a power cut of all, OpenWrt's clocks resume at their newest file, and the mesh goes through the same times again ([65](bugs/065-recordings-at-a-stale-boot.md)). The envelope can already hold a packet and ask its sender, and a process that has died answers nothing.

| Option | Outcome |
| --- | --- |
| Bind each packet to a number that the mesh draws for each run | Not built. `b1624841` could not read it, and a full packet has no room for a second check |
| Save how far the router has come, before it takes packets of that time | Not built. It needs a write for every stretch |
| Challenge every stranger, always | Built in the simulator ([patch](patches/challenge-every-stranger.patch)); see below |
| Challenge up to the time of the last write | Misses all that came between that write and the power cut, which is where OpenWrt resumes |
| **Challenge while the time may have been lived** | Taken |

Each write of `state` has the mesh time, its run, the boot and the uptime. The earlier process can have reached:

| The next start | Up to |
| --- | --- |
| In the same boot | That time plus the uptime since. With right clocks this is the present |
| After a reboot, once peers show that the run has lasted | That time |
| After a reboot, if a time service confirmed that time and confirms the present | The new process's start |
| Otherwise | Seven hours after the last write of the state or the history, which is written every six |

## What a challenge costs

The same seeds, without and with a challenge of every stranger. No run had a wrong answer.

| Scenario | Seeds | Answered | Bytes a second |
| --- | --- | --- | --- |
| `real-day` at 1,000 | 6 | 98.1%, 100.0% | 201, 235 |
| `power-cut` | 10 | 100%, 100% | 686, 779 |
| `cut-one-way` | 10 | 85.3%, 85.3% | 888, 1,006 |
| `loss-30` | 6 | 48.7%, 46.2% | 1,694, 1,690 |
| `lines-turn-lossy` | 20 | 89.2%, 88.6% | 1,332, 1,307 |
| `one-router-70pc-loss` | 10 | 99.99%, 95.99% | 193, 220 |

In 108 runs of the swarm with up to 150 routers, from seed 7700000, neither form gave a wrong answer; they answered 82.9% and 82.6%.

The last row breaks promise 6, so the challenge cannot be the rule. I had guessed that it would leave routers on lossy lines out, since their first packet then needs a round trip; these runs did not show that. The simulator does not model the challenge that was taken, so the table is also its cost while it lasts.

With right clocks but no time service, a power cut of all looks the same, and pays the same.
