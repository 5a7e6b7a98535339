# 2002: a restore went to a folder that nobody reads

Status: fixed.

**Found by** a model testing the operator's tools, on real processes.

**What happened.** On a replacement router the guide's `restore` made `./tidepool-data` and reported success. Later backups from that directory copied it.

**Cause.** The packages made the data folder at the service's first start, and the command fell back on the node's own default.

**Fix.** Debian's install and OpenWrt's init script make the folder. `backup`, `restore` and `key settle` take a default only if just one of the three usual folders exists, and otherwise ask for `--data`. Commands that only read the token keep their order, since a node refuses a wrong one.

**Test.** `TestADeadRouterIsReplacedByTheGuidesWords` in `packaging` runs the packages' scripts and the guide's line. Neither systemd nor procd takes part.

**Cost.** A script on a machine with two such folders needs `--data`.
