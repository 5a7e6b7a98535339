package cli

import (
	"errors"
	"flag"
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"tidepool.example/tidepool/internal/mesh"
)

func runCommand(t *testing.T, args ...string) (output string, code int) {
	t.Helper()
	var out strings.Builder
	code = Run(t.Context(), Env{Stdin: strings.NewReader(""), Stdout: &out, Stderr: &out, Version: "1.2.3"}, args)
	return out.String(), code
}

func TestMistakesAreNamed(t *testing.T) {
	t.Chdir(t.TempDir())
	if out, code := runCommand(t, "init"); code != ExitOK {
		t.Fatal(out)
	}
	const node = "node --listen 127.0.0.1:0 --http 127.0.0.1:0 "
	for _, c := range []struct {
		line, says string
		code       int
	}{
		{"", "Usage", ExitUsage},
		{"--version", "tidepool 1.2.3", ExitOK},
		{"help key", "Finish each step on every router", ExitOK},
		{"help revision", "revision sign new.toml --in 1h", ExitOK},
		{"help stats", "--watch", ExitOK},
		{"stast", `no command "stast"`, ExitUsage},
		{"revision", "revision preview", ExitUsage},
		{"stats --jsno", "jsno", ExitUsage},
		{"stats now", `unexpected argument "now"`, ExitUsage},
		{"stats --wait --epoch 5", "--epoch cannot", ExitUsage},
		{"record set", "FIELD=VALUE", ExitUsage},
		{"record set loss=0 --data nowhere", "token", ExitFailure},
		{"key install " + mesh.NewKey().Base64(), "not the key itself", ExitUsage},
		{"init", "exists already", ExitFailure},
		{"init --mesh other.toml --epoch 1ms", "epoch", ExitFailure},
		{node + "--mesh absent.toml", "absent.toml", ExitFailure},
		{node + "--join router", "HOST:PORT", ExitFailure},
		{node + "--data mesh.toml", "not a folder", ExitFailure},
		{node + `--record {"loss":2}`, "loss", ExitFailure},
		{node + `--record {"clients":2}`, `unknown field "clients"`, ExitFailure}, // with no contact, no revision can come
		{node + `--join 127.0.0.1:9 --record {"loss":2}`, "above the maximum", ExitFailure},
		{"init --mesh b.toml --signing-key b.key", "uplink_mbps after 3d", ExitOK},
		{"revision sign mesh.toml --number 1 --from-epoch 12", "Revision 1 applies from epoch 12", ExitOK},
	} {
		if out, code := runCommand(t, strings.Fields(c.line)...); code != c.code || !strings.Contains(out, c.says) {
			t.Errorf("tidepool %s: exit %d\n%s", c.line, code, out)
		}
	}
}

func TestInitNeverLosesAKey(t *testing.T) {
	t.Chdir(t.TempDir())
	runCommand(t, "init", "--name", "lantern")
	key, err := readSigningKey("signing.key")
	if err != nil {
		t.Fatal(err)
	}
	if out, code := runCommand(t, "init", "--mesh", "second.toml"); code != ExitFailure {
		t.Errorf("a second init: %s", out)
	}
	if _, err := os.Stat("second.toml"); err == nil {
		t.Error("a mesh file was left without its signing key")
	}
	file, err := mesh.Load("mesh.toml")
	if err != nil || file.Name != "lantern" || !file.Signers[0].Equal(key.Signer()) {
		t.Errorf("got %+v, %v", file, err)
	}
	for _, name := range []string{"mesh.toml", "signing.key"} {
		if info, err := os.Stat(name); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s is not private: %v", name, err)
		}
	}
}

func TestManualNamesEveryCommandAndOption(t *testing.T) {
	manual, err := os.ReadFile("../../docs/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range commands() {
		wanted := []string{"tidepool " + c.name}
		flags := flag.NewFlagSet(c.name, flag.ContinueOnError)
		c.setup(Env{}, flags)
		flags.VisitAll(func(f *flag.Flag) { wanted = append(wanted, "--"+f.Name) })
		for _, text := range wanted {
			if !strings.Contains(string(manual), text) {
				t.Errorf("docs/cli.md lacks %s (%s)", text, c.name)
			}
		}
	}
}

// Windows PowerShell writes what it redirects as UTF-16.
func TestKeyFilesMayBeUTF16(t *testing.T) {
	t.Chdir(t.TempDir())
	signingKey := mesh.NewSigningKey()
	for name, text := range map[string]string{"mesh.key": mesh.NewKey().Base64() + "\r\n", "signing.key": string(signingKey.Encode())} {
		wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
		if err := errors.Join(err, os.WriteFile(name, []byte(wide), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	if key, err := readSigningKey("signing.key"); err != nil || !key.Signer().Equal(signingKey.Signer()) {
		t.Errorf("the signing key was not read back: %v", err)
	}
	if out, _ := runCommand(t, "key", "install", "mesh.key", "--data", "nowhere"); !strings.Contains(out, "needs the token") {
		t.Errorf("key install stopped before it looked for the node: %s", out)
	}
}
