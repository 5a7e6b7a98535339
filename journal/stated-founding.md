# An operator states that a mesh begins, and which mesh it is

**The problem.** Three things were inferred, and each inference had a history that looks the same from inside and needs the other outcome.

| Inferred | From | Wrong when | Bugs |
| --- | --- | --- | --- |
| That a mesh begins | A hub hears its own probe, and all of its contacts answer | It is wiped, is behind a balancer or an echo, or a contact is down | 38, 58, 603, 605, 808 |
| A new mesh's size | The share of addresses that stay silent | One router has several addresses or ports | 35, 802 |
| Which mesh a disk is of | Key, signers and contacts all differ | Two meshes share one of them | 280 |

Each had been narrowed by further rules, down to reading a token's hop limit. Their files have those attempts.

## What was chosen

- **Founding.** A node with no contact founds. Any other only joins, unless `tidepool found` is run on it. The founding is a confirmed write to `join`.
- **Size.** A mesh that has never been counted goes by `found --expect`, or by the most routers that one member has heard from. Those are told apart by the tags on their disks, which a probe carries while its sender has no count: 3 bytes.
- **Identity.** `init` draws an id. A folder's state, `--join`, word and month are kept under the name and the id, where they were kept under the name.

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| How long is a founding kept? | For ever | Rejected on paper: a founder that loses `state` behind a cut is bug 38 again. It is cleared once the state holds a count |
| Who may answer after a restart? | Any router with saved contacts, as before | Rejected on paper: without the survey, copies of a disk image behind a cut would say `whole`. It takes a count |
| | Only one whose state has a new mark | Rejected on paper: a lone hub of an earlier release would need the command. The mark is on those that may not |
| What tells routers apart? | Process ids | Rejected on paper: a restart counts twice |
| | Process ids, one for each address | Rejected on paper: a restart at a new address does, which is bug 35's test |
| May a side without the founder give a first answer? | No | Rejected on paper: one crash in the first minute would silence the mesh |
| How does a founder that is nobody's contact reach the rest? | By ordinary probes | Tried: a founder behind NAT, with 20 waiting routers, got no answer on either of two seeds. Probes now say that their sender is a member, and a founder calls its contacts until the first count |
| A contact leads back to the joiner | Never try it again, as before | On paper the hub behind the balancer never joins. Nor does it by trying often, which keeps the flow alive. It waits 35 s, and then doubles |
| A file gains an id | Keep the folder's memory | Rejected: every move from an existing mesh to a new one looks like that. Existing meshes stay without one |

## What it gains and costs

On real processes, five launches of 802's homes were all `whole`, where 33 of 45 had been labeled. Meshes of one, of three, and of a hub with three behind NAT went on without a step from the folders of each of the five releases.

A swarm of 235 scenarios had no wrong answer before or after, and answered 88.4% and 88.8%. The parts were not measured by themselves.
On seed 8101 the bad days answered 87 to 100% at 287 to 311 B/s, beside 86 to 95% at 283 to 302. On seed 8100 the redrawn launch met [830](bugs/830-a-failed-first-pass-makes-most-routers-mix.md), which raised the mean to between 840 and 1,335 B/s.

**A large minority that is cut off before a mesh's first answer says `whole`,** unless the founder stated a size. The survey labeled 200 of 600, and one member hears from far fewer unless it is a hub. That was [bug 2280](bugs/2280-minority-of-a-new-mesh-says-whole.md), and is fixed.

Only the routers whose memory gives way report that two foundings have met, and a restart ends the report.
