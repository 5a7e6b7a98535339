package cli

import (
	"context"
	"flag"
	"fmt"

	"tidepool.example/tidepool/internal/store"
)

func backupCommand(env Env, flags *flag.FlagSet) action {
	return folderCopy(env, flags, store.Backup, "Copied %s to %s. It holds the token and any keys, so guard it like the mesh file.\n")
}

func restoreCommand(env Env, flags *flag.FlagSet) action {
	return folderCopy(env, flags, store.Restore, "Restored %s from %s. Start the node, and repeat any key step taken since the backup.\n")
}

// folderCopy copies between a data folder and a backup. done is a format for their two names.
func folderCopy(env Env, flags *flag.FlagSet, transfer func(dir, backup string) error, done string) action {
	dir := flags.String("data", findData(), "the node's data folder `DIR`")
	return func(_ context.Context, operands []string) error {
		backup, err := oneOperand(operands, "the backup's folder")
		if err != nil {
			return err
		}
		if err := transfer(*dir, backup); err != nil {
			return err
		}
		_, err = fmt.Fprintf(env.Stdout, done, *dir, backup)
		return err
	}
}
