# 330: routers from a bench outvoted a minority

Status: fixed. What is left is the limit of [601](601-bench-outweighs-an-old-minority.md).

**Found by** a model testing the fix of bug 305. Three routers from a bench and 2 of 12 still said `whole` if all booted together, or the three got their line late.

**Cause.** They were then counted with their own memory, and the vote of bug 134 let most routers prevail.

**Fix.** The vote of another, smaller mesh overrules nothing.

**Test.** `TestRoutersFromABenchOutvoteNoMinority` in `internal/protocol/labeltest`. The finder's script passes in both cases.

**Left** as [601](601-bench-outweighs-an-old-minority.md): a minority that has been smaller than the bench for about 20 epochs has the lighter memory.

**Cost.** A router from a larger mesh of the same name, which answers alone just before it meets a small one, labels that, as in `3d43e06`.
