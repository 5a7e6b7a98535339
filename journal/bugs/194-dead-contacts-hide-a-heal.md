# 194: among many dead contacts, a router whose line came back was left out

Status: fixed.

**Found by** a model testing the core. After 300 routers had passed through a mesh of 4, one line dropped for 3 E. Epochs that began 0.8 E after the heal were served as 3.

**Cause.** A small mesh never forgets a contact, and a count of silences soon makes one that has just been lost look like the long dead.

**Fix.** A router keeps the order of the 24 contacts that it heard last, also on its disk. While it has few live contacts and many silent ones, it probes the four latest of those in every slot, whatever its budget.

**Test.** `TestTheContactLostLastIsNotLostAmongTheDead`. The finder's script passes.

**Cost.** Four probes a slot beside the twelve of before, in such a mesh only.
