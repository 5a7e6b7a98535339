package packaging

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestModuleAsksForTheGoThatTheReadmeNames(t *testing.T) {
	readme, err := os.ReadFile("../README.md")
	check(t, err)
	for _, path := range []string{"../go.mod", "../compare/go.mod"} {
		text, err := os.ReadFile(path)
		check(t, err)
		_, rest, _ := strings.Cut(string(text), "\ngo ")
		version, _, _ := strings.Cut(rest, "\n")
		if !strings.Contains(string(readme), " "+strings.TrimSuffix(version, ".0")+" or later") {
			t.Errorf("%s asks for Go %s, which the README does not name", path, version)
		}
	}
}

// The commands are those of docs/install.md.
func TestAnotherModuleCanImportThePackageFromAClone(t *testing.T) {
	const module = "tidepool.example/tidepool"
	clone, err := filepath.Abs("..")
	check(t, err)
	t.Chdir(t.TempDir())
	t.Setenv("GOPROXY", "off") // the package needs only the standard library
	program := `package main
import "` + module + `"
func main() { print(tidepool.ScopeWhole) }`
	check(t, os.WriteFile("main.go", []byte(program), 0o600))
	run(t, "go", "mod", "init", "example.org/reader")
	run(t, "go", "mod", "edit", "-require", module+"@v0.0.0", "-replace", module+"="+clone)
	if out := run(t, "go", "run", "."); out != "whole" {
		t.Errorf("the program printed %q", out)
	}
}
