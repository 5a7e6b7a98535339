# 792: the daily feeder skipped days on a router that is off at night

Status: fixed.

**Found by** a model testing the operator's tools. A router that is on for 16 hours missed one day in three, and at times passed `max_age`.

**Cause.** Each start drew a new wait of up to a day.

**Fix.** The first wait is under eight hours. A router that is on for four now misses one day in two, where it missed five in six.

**Test.** `TestDailyMeasuresBeforeARouterGoesOffAgain` in `packaging`.

**Worked through and dropped.** Measuring at once sends all routers to an iperf3 server together after a power cut, and each that is turned away loses its value.
A file with the last run's date costs a flash write outside the node's budget, and needs a clock that is set.

**Cost.** After a restart of all routers, a day's measurements fall into eight hours. With 1,000 routers to a server, about 26% are turned away that day instead of 10% (Erlang's formula, not measured).

**Two small faults beside it, both fixed.** The feeder passed over a field named `Uptime` (`TestFeederKnowsADeviceFieldInAnyLetterCase`). A stopped feeder showed as `failed` on Debian, since its shell exits with 143, which the unit now accepts.

**The second fix.** The long first wait only served to spare the iperf3 server. Now a daily run that the server turns away tries again, after 15 minutes on average and up to 32 times, and the first wait is under an hour. `TestDailyComesBackToABusyServerButNotForEver` plays the server's message; no crowd was run against a real one.
A router that is on for under an hour at a time can still skip days. One that boots several times a day measures each time.
