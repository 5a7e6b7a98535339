# The state of each bug

This has every bug whose file in [bugs](bugs) was written or changed after `b1624841`, and every one that is still open. A model that wrote none of the fixes sorted those up to 3210 by those files, and a fixer the rest.
A bug whose fix left another symptom is sorted by that symptom. The README's [known issues](../README.md#known-issues) describe the last three groups.

## Fixed: 297

7, 9, 35, 42, 43, 104, 145, 250, 283, 304, 314, 349, 350, 356, 501, 609, 700, 770, 774, 790, 792, 794, 811, 820, 890, 893, 941, 1080, 1084, 1340, 1341, 1360, 1367, 1430, 1451 to 1453, 1480, 1540, 1541, 1543, 1580, 1583, 1584, 1620, 1622, 1623, 1640, 1680, 1681, 1700, 1701, 1720, 1721, 1723 to 1726, 2001, 2002, 2004 to 2009, 2011 to 2014, 2020 to 2026, 2030 to 2039, 2050 to 2054, 2060 to 2070, 2100, 2101, 2103 to 2109, 2111 to 2127, 2140 to 2145, 2148, 2160 to 2163, 2200, 2201, 2221 to 2224, 2240, 2261 to 2264, 2280 to 2283, 2286, 2288, 2304, 2305, 2312, 2313, 2322, 2325, 2332, 2334, 2338, 2340, 2341, 2345, 2380, 2381, 2401, 2402, 2420 to 2425, 2440 to 2447, 2480 to 2482, 2500, 2520, 2561, 2562, 2620, 2640 to 2642, 2660 to 2664, 2720 to 2723, 2740, 2742, 2743, 2745 to 2747, 2782 to 2789, 2800, 2810 to 2816, 2830, 2890 to 2892, 2910, 2911, 2915 to 2918, 3001, 3020, 3040, 3060 to 3065, 3067, 3100 to 3104, 3120 to 3124, 3162, 3170 to 3172, 3180 to 3182, 3190, 3200, 3210, 3230, 3240, 3300 to 3303, 3305, 3320, 3321, 3351, 3360, 3380, 3400 to 3407, 3410 to 3412, 3440, 3450 to 3452, 3470.

Many were caused by another fix of that time, and were in no release. 1300 and 2313 no longer show on new seeds or runs, but were never traced.

## Tried and failed: 75

A fix was built and played, and the bug or a part of it remains. Most are narrower than they were, and many files name a further fix that was not built.

31, 41, 44, 46, 48, 50, 54, 55, 56, 59, 63, 65, 71, 75, 77, 79, 135, 138, 240, 291, 352, 362, 369, 500, 502, 604, 625, 642, 681, 730, 731, 732, 763, 822, 880, 881, 891, 1210, 1220, 1222, 1240, 1412, 1420, 1581, 1582, 1641, 1722, 2260, 2284, 2285, 2287, 2302, 2311, 2314, 2315, 2319, 2328, 2521, 2522, 2581, 2741, 2801, 2900, 3022, 3066, 3068, 3160, 3231, 3304, 3413, 3414, 3430, 3431, 3453, 3472.

## Shown to be beyond fixing: 51

The file gives two histories that look alike from inside and need different replies, or the fault is in an earlier release's program.

1, 3, 12, 13, 24, 25, 37, 38, 61, 62, 66, 69, 70, 80, 110, 119, 153, 166, 210, 263, 280, 286, 300, 330, 355, 420, 601, 620, 808, 911, 920, 975, 1380, 1560, 2003, 2102, 2110, 2128, 2147, 2220, 2306, 2307, 2320, 2344, 2400, 2580, 2744, 2780, 2781, 3173, 3350.

The arguments for 3, 13, 69, 70 and 920 take promise 6 as given, and that for 166 is a trade-off. Some can be made rarer. That for 3350 is its fixer's.

## Not reached: 49

What is left has had no real attempt, and has no proof. That includes bugs that were searched for and never traced, fixes that were only worked through on paper, and choices such as 2010, 2300 and 2317. A few of their files say "tried" of an earlier part.

11, 39, 60, 73, 76, 122, 125, 143, 268, 311, 368, 626, 806, 830, 850, 872, 1368, 1423, 2010, 2300, 2301, 2303, 2308, 2309, 2310, 2316, 2317, 2318, 2321, 2323, 2324, 2326, 2327, 2329, 2330, 2331, 2333, 2335, 2336, 2337, 2342, 2343, 2901, 2902, 3000, 3021, 3161, 3432, 3471.

## Open, with no expected failure

| Why | Bugs |
| --- | --- |
| The test of another bug stands for it | 80 (355), 153 (280), 330 (601), 975 (620), 2315 (44), 2327 (41 and 362) |
| No history is known that shows it | 1560, 2301, 2303, 2324, 2335, 2342 |
| It needs the machine's own clock to be set | 3304 |
| It is in an earlier release's program | 2320 |
| It is a run that was not made, or a gap in the tests themselves | 763, 872, 2316, 2321, 2323, 2326, 2328, 2330, 2331, 2333 |

940, 942, 943, 944, 1621 are in no group, since they were seen only in patches that were never applied.
