# 2830: OpenWrt's time service did not count as one

Status: fixed.

**Found by** a model that read the fixes of [911](911-status-misstates-an-age.md) and [2581](2581-a-challenge-costs-answers.md) to break them. Neither acted on OpenWrt, nor did that of 2744.

**How it showed.** In an emulator, with Linux 6.1 and BusyBox 1.35's `ntpd` on a server of its own, the kernel called the clock synchronised for under a second after each poll. A real node's `state` was not marked as confirmed.

**Cause.** That service states no maximum error. The kernel's stays at its limit, and so it marks the clock unsynchronised again at the next second.

**Fix.** A correction that the kernel is still working off counts too. Only a time service hands one in, it shrinks by about a fifth from poll to poll, and setting the clock drops it.

| In the emulator | Before | Now |
| --- | --- | --- |
| The service has run for over a minute | Not confirmed | Confirmed |
| Then the clock is set by hand | Not confirmed | Not confirmed |

The first correction came 32 s after the service had stepped the clock. After the step by hand there was none in the two minutes that the service ran on.

| Not taken | Why |
| --- | --- |
| A file from OpenWrt's `stratum` event | It outlasts a step by hand, and needs a script in the package |
| The kernel's flag for a steered clock alone | It stayed set after the step by hand |

**Test.** `TestAClockIsSteeredFromATimeServicesFirstCorrectionUntilItIsSet` in `internal/daemon` has that kernel's answers. Not run on a router, or under procd.

**Cost.** Nothing. A correction of under a microsecond, or one that has been worked off because the server is gone, confirms nothing until the next. Nor does chrony without `rtcsync`, by its manual.
