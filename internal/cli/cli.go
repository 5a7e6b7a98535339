// Package cli is the command line of the router's program. Each command has a file;
// all but node, init, demo and key settle are clients of a running node's HTTP API.
package cli

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"

	"tidepool.example/tidepool"
)

// The exit codes.
const (
	ExitOK           = 0
	ExitFailure      = 1
	ExitUsage        = 2
	ExitNotConverged = 3
	ExitUnknown      = 4
)

// Env is the process around a command.
type Env struct {
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Version may be empty; the module's version is used then.
	Version string
}

type command struct {
	name     string // one or two words
	operands string // as help shows them; empty if it takes none
	summary  string
	// setup declares the command's flags and returns what runs once they are parsed.
	setup func(env Env, flags *flag.FlagSet) action
}

type action func(ctx context.Context, operands []string) error

func commands() []command {
	return []command{
		{"demo", "", "run a local mesh and compare its answers with the truth", demoCommand},
		{"init", "", "write a new mesh file and a signing key", initCommand},
		{"node", "", "run this router's node", nodeCommand},
		{"found", "", "begin a new mesh that has contacts; once, on one running router", foundCommand},
		{"stats", "", "print the mesh's statistics", statsCommand},
		{"ask", "'QUESTION'", "ask the mesh a one-off question, with filters, groups and top lists", askCommand},
		{"history", "", "print the last hour, day or month, and which regions lost routers", historyCommand},
		{"report", "", "print the lowest, mean and highest of each figure in a month of the last year", reportCommand},
		{"status", "", "print the node's health", statusCommand},
		{"gossip", "", "print the node's latest turn at mixing, round by round", gossipCommand},
		{"record show", "", "print this router's record", recordShowCommand},
		{"record set", "FIELD=VALUE... | JSON | - [FIELD=PATH...]", "change some fields of the record, or replace it", recordSetCommand},
		{"record spare", "", "show or restore the spare copy of a damaged record", recordSpareCommand},
		{"record fields", "", "list the fields that a record may have", recordFieldsCommand},
		{"record try", "SOURCES.toml", "read the live fields of a sources file, with no node", recordTryCommand},
		{"privacy show", "", "say what leaves this router, and who can see it", privacyShowCommand},
		{"privacy withhold", "FIELD...", "keep these fields' values on this router", privacyChangeCommand(withholding, "the fields to withhold")},
		{"privacy share", "FIELD...", "give withheld fields to the mesh again", privacyChangeCommand(sharing, "the fields to share")},
		{"privacy name", "TEXT", `choose this router's name in top and bottom lists; "" removes it`, privacyChangeCommand(naming, `a name, or "" for none`)},
		{"classify", "[FIELD=VALUE... | JSON]", "give class probabilities for a record, by default this router's", classifyCommand},
		{"model score", "[NAME]", "say how good a model is, beside a plain guess", modelScoreCommand},
		{"model export", "[NAME]", "print a model as JSON that is enough to predict with", modelExportCommand},
		{"backup", "FOLDER", "copy the node's data to a new folder; the node may be running", backupCommand},
		{"restore", "FOLDER", "give a stopped node the data of a backup", restoreCommand},
		{"accept-losses", "", "declare that the routers missing from this side are gone for good", acceptLossesCommand},
		{"revision show", "", "print the mesh's newest questions as a file to edit", revisionShowCommand},
		{"revision preview", "QUESTIONS.toml", "show what new questions would change and cost", previewCommand},
		{"revision sign", "QUESTIONS.toml", "sign new questions and print the revision", signCommand},
		{"revision submit", "REVISION", "hand a signed revision to the node, which spreads it", submitCommand},
		{"revision conflicts", "", "print the revisions that lost to another of their number", conflictsCommand},
		{"key new", "", "print a fresh mesh key", keyNewCommand},
		{"key list", "", "list the node's keys by fingerprint", keyListCommand},
		{"key install", "KEYFILE", "make the node accept another key", keyInstallCommand},
		{"key use", "FINGERPRINT", "make the node send under an installed key", keyStepCommand(tidepool.KeyUse)},
		{"key retire", "FINGERPRINT", "make the node refuse a key", keyStepCommand(tidepool.KeyRetire)},
		{"key settle", "file | steps", "choose between the mesh file's keys and those of a stopped node", keySettleCommand},
	}
}

// Run runs the command that args name and returns the process's exit code.
func Run(ctx context.Context, env Env, args []string) int {
	if info, ok := debug.ReadBuildInfo(); ok {
		env.Version = cmp.Or(env.Version, info.Main.Version)
	}
	switch {
	case len(args) == 0:
		listCommands(env.Stderr, "")
		return ExitUsage
	case slices.Contains([]string{"--version", "-version", "version"}, args[0]):
		fmt.Fprintf(env.Stdout, "tidepool %s %s/%s\n", env.Version, runtime.GOOS, runtime.GOARCH)
		return ExitOK
	case isHelp(args[0]) && len(args) == 1:
		listCommands(env.Stdout, "")
		return ExitOK
	case isHelp(args[0]):
		args = append(slices.Clone(args[1:]), "--help")
	case slices.Contains([]string{"record", "privacy"}, args[0]) && (len(args) == 1 || strings.HasPrefix(args[1], "-") && !isHelp(args[1])):
		args = slices.Insert(slices.Clone(args), 1, "show")
	}
	for _, c := range commands() {
		if words := strings.Fields(c.name); len(args) >= len(words) && slices.Equal(args[:len(words)], words) {
			return c.report(env, c.run(ctx, env, args[len(words):]))
		}
	}
	return unknownCommand(env, args)
}

func isHelp(arg string) bool { return slices.Contains([]string{"help", "--help", "-help", "-h"}, arg) }

func unknownCommand(env Env, args []string) int {
	group := args[0] + " "
	switch {
	case !slices.ContainsFunc(commands(), func(c command) bool { return strings.HasPrefix(c.name, group) }):
		fmt.Fprintf(env.Stderr, "tidepool: no command %q; `tidepool help` lists them\n", args[0])
	case len(args) > 1 && isHelp(args[1]):
		listCommands(env.Stdout, group)
		fmt.Fprint(env.Stdout, guideTo(args[0]))
		return ExitOK
	default:
		listCommands(env.Stderr, group)
	}
	return ExitUsage
}

func listCommands(w io.Writer, prefix string) {
	fmt.Fprint(w, "Usage: tidepool COMMAND [options]\n\n")
	for _, c := range commands() {
		if strings.HasPrefix(c.name, prefix) {
			fmt.Fprintf(w, "  %-18s %s\n", c.name, c.summary)
		}
	}
	fmt.Fprint(w, "\n`tidepool COMMAND --help` lists a command's options; `tidepool --version` prints the version.\n")
}

// usageError is a mistake in the command line itself.
type usageError string

func (e usageError) Error() string { return string(e) }

func (c command) run(ctx context.Context, env Env, args []string) error {
	flags := flag.NewFlagSet(c.name, flag.ContinueOnError)
	flags.SetOutput(io.Discard)
	act := c.setup(env, flags)
	// Options may follow operands, which package flag alone does not allow.
	var operands []string
	for {
		switch err := flags.Parse(args); {
		case errors.Is(err, flag.ErrHelp):
			c.help(env.Stdout, flags)
			return nil
		case err != nil:
			return usageError(err.Error())
		case flags.NArg() == 0:
			return act(ctx, operands)
		case c.operands == "":
			return usageError(fmt.Sprintf("unexpected argument %q", flags.Arg(0)))
		}
		operands, args = append(operands, flags.Arg(0)), flags.Args()[1:]
	}
}

func (c command) help(w io.Writer, flags *flag.FlagSet) {
	fmt.Fprintf(w, "tidepool %s: %s\n\nUsage: %s\n\n", c.name, c.summary, strings.TrimSpace("tidepool "+c.name+" [options] "+c.operands))
	flags.VisitAll(func(f *flag.Flag) {
		placeholder, usage := flag.UnquoteUsage(f)
		if !slices.Contains([]string{"", "0", "0s", "false"}, f.DefValue) {
			usage += " (default " + f.DefValue + ")"
		}
		fmt.Fprintf(w, "  %-30s %s\n", "--"+f.Name+" "+placeholder, usage)
	})
	fmt.Fprint(w, guideTo(c.name))
}

func (c command) report(env Env, err error) int {
	if err == nil {
		return ExitOK
	}
	if refusal, ok := errors.AsType[*tidepool.Refusal](err); ok {
		fmt.Fprintln(env.Stderr, explainRefusal(refusal))
		return ExitNotConverged
	}
	fmt.Fprintf(env.Stderr, "tidepool %s: %v\n", c.name, explainFailure(err))
	if _, ok := errors.AsType[usageError](err); ok {
		fmt.Fprintf(env.Stderr, "See `tidepool %s --help`.\n", c.name)
		return ExitUsage
	}
	if errors.Is(err, tidepool.ErrOutcomeUnknown) {
		fmt.Fprintln(env.Stderr, "Repeat the change, or undo it, until that is confirmed.")
		return ExitUnknown
	}
	return ExitFailure
}

func oneOperand(operands []string, what string) (string, error) {
	if len(operands) != 1 {
		return "", usageError("give " + what)
	}
	return operands[0], nil
}
