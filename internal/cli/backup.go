package cli

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"strings"

	"tidepool.example/tidepool/internal/daemon"
	"tidepool.example/tidepool/internal/store"
)

func backupCommand(env Env, flags *flag.FlagSet) action {
	return folderCopy(env, flags, store.Backup, "Copied %s to %s. It holds the token and any keys, so guard it like the mesh file.\n")
}

func restoreCommand(env Env, flags *flag.FlagSet) action {
	return folderCopy(env, flags, daemon.Restore, `Restored %[1]s from %[2]s.
If the mesh's key has been replaced since the backup, put the present one in the mesh file, and run
  tidepool key settle file --data %[1]s --mesh MESH_FILE
Then start the node, check "tidepool privacy", and compare "tidepool key list" with another router's.
`)
}

// folderCopy copies between a data folder and a backup. done is a format for their two names.
func folderCopy(env Env, flags *flag.FlagSet, transfer func(dir, backup string) error, done string) action {
	findDir := dataFolderFlag(flags)
	return func(_ context.Context, operands []string) error {
		backup, err := oneOperand(operands, "the backup's folder")
		dir, dirErr := findDir()
		if err := cmp.Or(err, dirErr); err != nil {
			return err
		}
		if err := transfer(dir, backup); err != nil {
			return err
		}
		_, err = fmt.Fprintf(env.Stdout, done, dir, backup)
		return err
	}
}

// dataFolderFlag is for commands that work on the folder itself. No node would tell them of a wrong guess, so they make none.
func dataFolderFlag(flags *flag.FlagSet) func() (string, error) {
	given := flags.String("data", "", "the node's data folder `DIR`; needed unless just one of the usual ones exists")
	return func() (string, error) {
		switch found := dataFolders(); {
		case *given != "":
			return *given, nil
		case len(found) == 1:
			return found[0], nil
		case len(found) == 0:
			return "", usageError("give the node's data folder with --data: /var/lib/tidepool on Debian, /etc/tidepool/data on OpenWrt")
		default:
			return "", usageError("say with --data which is the node's data folder: " + strings.Join(found, " or "))
		}
	}
}
