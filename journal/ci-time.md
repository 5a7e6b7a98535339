# How long CI takes

`.ci/run` took 1,767 s on a cold machine of 32 cores. It must take under 20 minutes, with every test, limit and seed as it is.
The simulations took 695 s, though their 235 core-minutes would fit into 440 s.

The figures below are from one to four cores of a busy machine, and from one run unless more are given.
What a loop over seeds costs was estimated from its first seed.

| Where the time went | Change | What it gains by itself |
| --- | --- | --- |
| `TestCase` and `TestBadDay` played a file's seeds in a row. Four cases take 250 to 380 s so, and may start last | A parallel subtest for each seed | The longest piece is about 35 s |
| An expected failure plays seeds until one shows it. Bug 41 needs 6 at 21 s each, and after a redraw up to 60. The test of a bridge's link takes 250 s | `reportsOf` plays 1, 2, 4 and then 8 at once, and yields them in order | 3 turns for 6, and 10 for 60. Bugs 41, 75 and 681 show at the same seeds. Up to seven runs are wasted |
| A test with parallel subtests holds up all others unless it is parallel itself | `t.Parallel` in those of `labeltest`, `mixing` and `sim` | It removes most of 64 s in a row in `labeltest`, and of 57 s in `mixing`. Nothing on four cores: 176 s before, 202 s after |
| Small meshes keep little, so the collector hardly rests | `testenv.RunSimulations`: 400%, and a ballast of 32 MB | `labeltest` on four cores: 202 s to 65 s, and 476 CPU seconds to 225. `go test ./...`: 354 s to 169 s, though only the first had some compiling to do. A sample of `sim`, at 400% without the ballast: 27.0, 29.3 and 26.2 s to 24.9, 26.3 and 23.3 s. With 32 tests at once, its heap was 5 GB early in the run |
| `durability` seemed to wait, but spends 6 core-minutes, mostly in the kernel. Two thirds of its time is one test | That test tries as many writes at once as a sixth of the cores | 287 s on two cores, one at a time; 79 s on four, six at a time |
| Installing, linting and building came one after another, before any test | Debian's packages install while Go builds. The linter installs and runs beside the simulations | Not measured: it needs a cold machine |

## Not chosen

- **A profile-guided build**: 25.9, 21.6 and 23.9 s for that sample, against 24.9, 26.3 and 23.3 s. It compiles everything again, and tests other machine code than is shipped.
- **A faster simulator or checker.** The profile is flat, and over 80% of it is the protocol. Its codec is 12%, and `Sampler.reviewAddresses`, which goes through all contacts, is 6%.
- **Simulations at a low priority beside the tests that run in real time.** It would save over a minute, but one starved test costs a whole run.
- **Running the quick tests only once.** That needs a list of the long ones, from which one could go missing. They are about 11 core-minutes.

## Seen on the way

`TestEveryWriteAgainstAMishapAtEachSystemCall` had 253 calls to strike in one run and 243 in another, and so its time varies.
On a used disk its rehearsal often begins in the middle of another write, probably one of the router's start. That was so with one write at a time too.
