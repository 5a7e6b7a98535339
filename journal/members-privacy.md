# Members' privacy, and backups

`stats --all` printed the uplink of a region's only member, and one-off questions make such views easy to get.

**Withholding is done in the daemon.** The protocol never holds a withheld value, so no later feature can send it. A flag in the record was rejected, since a feed's `PUT` replaces the record.

**An unknown setting withholds.** While the file cannot be read the router stays out, as for its record. If it is damaged the router is counted, with no values, until the member shares each again. An image keeps what was withheld, and loses the name.

**`min_group` is applied where figures are served.** Hiding them in the candidate would hide little from a member who changes the program, since any member mixes in turn. A group that is not proven large enough is refused; one proven too small says `omitted`.
The whole mesh's figures are served at any size, as the promises require. A classifier's counts are served for small classes too: the API has always had them, and predictions must match central training. That is a leak, and the account names it.

**A restore never shares more.** It keeps the folder's privacy settings if they are sound. The former shell line had its own list of files, and would have dropped the new one; the commands use the store's list and its way of writing. Their tests fail or kill them at every system call on the destination, where the shell's failed only each `cp`.
