package cli

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tidepool.example/tidepool/internal/mesh"
)

// signingKeyFlag returns a function that gives the signing key's path, by default beside the mesh file.
func signingKeyFlag(flags *flag.FlagSet, meshPath *string) func() string {
	path := flags.String("signing-key", "", "the signing key's `FILE` (default signing.key beside the mesh file)")
	return func() string {
		if *path != "" {
			return *path
		}
		return filepath.Join(filepath.Dir(*meshPath), "signing.key")
	}
}

func initCommand(env Env, flags *flag.FlagSet) action {
	meshPath := meshFlag(flags)
	keyPath := signingKeyFlag(flags, meshPath)
	name := flags.String("name", "tidepool", "the mesh's `NAME`")
	epoch := flags.Duration("epoch", mesh.DefaultEpoch, "the `LENGTH` of an epoch")
	var contacts []string
	listFlag(flags, &contacts, "contacts", "routers that are usually up, as `HOST:PORT,...`")
	return func(context.Context, []string) error {
		signingKey := mesh.NewSigningKey()
		text := mesh.Template(*name, mesh.NewKey(), *epoch, contacts, signingKey.Signer())
		file, err := mesh.Parse(text)
		if err != nil {
			return fmt.Errorf("these options would make a bad mesh file: %w", err)
		}
		if err := createSecret(*meshPath, text); err != nil {
			return err
		}
		if err := createSecret(keyPath(), signingKey.Encode()); err != nil {
			os.Remove(*meshPath)
			return err
		}
		fmt.Fprintf(env.Stdout, `Wrote %[1]s. Edit its fields, then copy it to every router; it holds the mesh key.
Wrote %[2]s. It signs later changes to the questions; keep it off the routers.
%[3]s

`, *meshPath, keyPath(), file.Revision.Questions.Expiry(func(string) bool { return true }))
		if len(contacts) > 0 {
			fmt.Fprintf(env.Stdout, `Routers with contacts only join, so nothing is answered until you have founded the mesh.

Start each router:                    tidepool node --mesh %s
Then on one of the contacts, once:    tidepool found
`, *meshPath)
			return nil
		}
		fmt.Fprintf(env.Stdout, `It lists no contacts, so routers will not find each other, and each will count only itself.
Put the addresses of a few under contacts before you copy it, as the packages need, or else:

Start the first router:  tidepool node --mesh %[1]s
Start each of the rest:  tidepool node --mesh %[1]s --join FIRST_ROUTER:7440
`, *meshPath)
		return nil
	}
}

// createSecret writes a new file that only its owner can read. It never replaces one: a lost key cannot be had again.
func createSecret(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists already, and is left as it is; move it or choose another path", path)
	}
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		os.Remove(path)
	}
	return err
}
