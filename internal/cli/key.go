package cli

import (
	"context"
	"flag"
	"fmt"
	"io"
	"strings"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/daemon"
	"tidepool.example/tidepool/internal/mesh"
)

func keyNewCommand(env Env, _ *flag.FlagSet) action {
	return func(context.Context, []string) error {
		key := mesh.NewKey()
		fmt.Fprintf(env.Stderr, "Its fingerprint is %s.\n", key)
		_, err := fmt.Fprintln(env.Stdout, key.Base64())
		return err
	}
}

func keyListCommand(env Env, flags *flag.FlagSet) action {
	keys := func(client *tidepool.Client, ctx context.Context) ([]tidepool.Key, error) {
		status, err := client.Status(ctx)
		return status.Keys, err
	}
	return printReply(env, flags, keys, func(w io.Writer, keys []tidepool.Key) error {
		_, err := fmt.Fprintln(w, describeKeys(keys))
		return err
	})
}

// keyInstallCommand reads the key from a file, since any user can see a command's arguments.
func keyInstallCommand(env Env, flags *flag.FlagSet) action {
	install := keyStepCommand(tidepool.KeyInstall)(env, flags)
	return func(ctx context.Context, operands []string) error {
		path, err := oneOperand(operands, "the file that holds the key, or - for standard input")
		if err != nil {
			return err
		}
		if _, err := mesh.ParseKey(path); err == nil {
			return usageError("give a file that holds the key, not the key itself, which other users could see here")
		}
		text, err := readInput(env, path)
		if err != nil {
			return err
		}
		key, err := mesh.ParseKey(string(text))
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		return install(ctx, []string{key.Base64()})
	}
}

func keyStepCommand(step tidepool.KeyStep) func(Env, *flag.FlagSet) action {
	return func(env Env, flags *flag.FlagSet) action {
		connect := writer(flags)
		return func(ctx context.Context, operands []string) error {
			key, err := oneOperand(operands, "the key's fingerprint, as `tidepool key list` shows it")
			if err != nil {
				return err
			}
			client, err := connect()
			if err != nil {
				return err
			}
			keys, err := client.ChangeKey(ctx, step, key)
			if err != nil {
				return err
			}
			fmt.Fprintln(env.Stdout, describeKeys(keys))
			return nil
		}
	}
}

// keySettleCommand works on the data folder itself, since the node that needs it does not start.
func keySettleCommand(env Env, flags *flag.FlagSet) action {
	meshPath := meshFlag(flags)
	findDir := dataFolderFlag(flags)
	return func(_ context.Context, operands []string) error {
		choice := strings.Join(operands, " ")
		if choice != "file" && choice != "steps" {
			return usageError(`give "file" to go by the mesh file's keys, or "steps" to keep those that the router's key steps left`)
		}
		file, err := mesh.Load(*meshPath)
		if err != nil {
			return err
		}
		dir, err := findDir()
		if err != nil {
			return err
		}
		ring, err := daemon.SettleKeys(dir, file, choice == "file")
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(env.Stdout, "The node will start with key %s in use.\n", ring.Keys[0])
		return err
	}
}

func describeKeys(keys []tidepool.Key) string {
	var parts []string
	for _, key := range keys {
		if key.InUse {
			parts = append(parts, key.Fingerprint+" in use")
		} else {
			parts = append(parts, key.Fingerprint+" accepted")
		}
	}
	return strings.Join(parts, ", ")
}
