# 2331: checks that have not been run on this code

Status: open, not tried.

**Found by** a model that listed what the project's own records admit.

- [The full audit](../../docs/audit.md#the-latest-run) last ran at `c53ead6`, and failed two scenarios by missing answers. [A run at `7371e567`](../audit.md#the-unfinished-run-at-7371e567) was starved, and stopped after nine scenarios.
- The swarm's target of 300,000 epochs without a wrong answer has never been met by this engine.

**Test.** None. It is the lack of two long runs, which only those runs can end.
