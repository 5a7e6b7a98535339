package cli

// guideTo explains a command, or how a group's commands go together. It is empty for most.
func guideTo(group string) string {
	switch group {
	case "ask":
		return askGuide
	case "key":
		return keyGuide
	case "record set":
		return recordSetGuide
	case "revision":
		return revisionGuide
	}
	return ""
}

const keyGuide = `
To replace the key of a running mesh without losing an answer, run "tidepool key new > new.key" once
and carry the file to each router. Finish each step on every router before the next; any may be repeated.

  1. tidepool key install new.key          It reads packets under both keys.
  2. tidepool key use NEW_FINGERPRINT      It sends under the new one; a router that missed step 1 is cut off.
  3. tidepool key retire OLD_FINGERPRINT   Whoever has only the old key is shut out.
  4. Put the new key in the mesh file, for new routers and in case the data folder is lost.

"tidepool key list" shows the fingerprints, and which step a router has reached.
`

const revisionGuide = `
To change the fields and models of a running mesh, leave the mesh files alone and sign a revision, which
spreads by gossip. Signing needs mesh.toml and signing.key, and no node. From the machine that has them:

  ssh ROUTER tidepool revision show > new.toml           Then edit new.toml.
  ssh ROUTER tidepool revision preview - < new.toml      What changes, and the traffic.
  tidepool revision sign new.toml --in 1h > revision.txt
  ssh ROUTER tidepool revision submit - < revision.txt   On any one router, within that hour.

Each removal must be named to preview and sign, as in --remove region.north.
`

const recordSetGuide = `
  tidepool record set region=north loss=               Changes one field and removes another.
  tidepool record set '{"region": "north"}'            Replaces the record. So does "-", from standard input.
  ubus call system board | tidepool record set - firmware=release.version model=model

The last takes each field from a path into nested JSON. A figure that changes often belongs in a sources
file instead (tidepool node --sources), which spares the flash.
`
