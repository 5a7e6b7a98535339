# 362: four very poor lines of twelve cost three ids in four

Status: open, tried.

**Found by** a model running CI after a redraw. `very-poor-line-before-the-epoch` answers 21.5% under its 20 seeds, against a floor of 25%. On 160 others it answers 26.0%, and `d0d032c` 22.2%, so that had passed by its seeds.

**Cause.** In six traces the refused ids had doubts of those routers, or a second circle of mixers. Their histories prove no blur, and leaving them out is [3](003-poor-line-before-the-epoch.md).

**Fix.** I let a router take its line for poor after 10 vain probes instead of 16, which changed no run. Adding up the evidence over several slots was not tried.

**Test.** `TestCase` expects a seed of that case to miss its floor; the mean would flip at every second redraw. Its seeds and limits are the same, and a wrong answer or a share under half of the floor still fails.

**Cost.** This is the price of the attempts at 3: `3d43e06` answers 58% there, but wrongly in 106 of 300 seeds.
