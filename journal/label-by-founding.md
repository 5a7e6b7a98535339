# A memory says which mesh it is of

Each fix that let one memory correct another (bugs 131, 133, 134, 301) assumed that both were of one mesh. Routers that are tried on a bench have a memory too, and it was taken for news of the mesh.

## The rule

A mesh draws a number with its first answer, and a memory keeps the last date at which its size went down. A memory may lower another side's size only if it has the same number and has shrunk since that side last knew. A router's disk keeps the number too, and the router is new to any other mesh that is no smaller.

| Version | What showed it wrong |
| --- | --- |
| The date of the founding | On paper: two meshes with unset clocks share it |
| The number alone | On paper: copies of a disk from when the mesh was small have it too |
| The date alone | On paper: a bench can shrink |
| A router is new to every other mesh | On paper: routers that meet a wiped hub first would be new to their own |
| Number the meshes of earlier releases at the upgrade | On paper: the two sides of a cut would become two meshes. They keep 0 |

## What it cannot do

The number tells two meshes apart, and not which of them the operator means.

- A wiped hub behind a cut has no memory to compare (38).
- Routers that meet a new hub under a new key differ from it in both cases: when they were moved (280), and when hub and key were replaced (302).
- An echo (64) was another kind, about addresses.
