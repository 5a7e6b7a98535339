package cli

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// draft is a file of new questions.
type draft struct {
	questions *mesh.Questions
	// follows is the revision that `revision show` printed the file from, or nil if the file does not say.
	follows *uint32
	lineage string
	// whole is set if the file is a mesh file.
	whole *mesh.File
}

// followsPrefix begins a comment, so that a draft stays a part of a mesh file.
const followsPrefix = "# Follows revision "

func readDraft(env Env, operands []string) (draft, error) {
	path, err := oneOperand(operands, "a file with the new fields and models, such as the output of `tidepool revision show`, edited")
	if err != nil {
		return draft{}, err
	}
	text, err := readInput(env, path)
	if err != nil {
		return draft{}, err
	}
	d := draft{lineage: mesh.LineageIn(text)}
	if d.questions, d.whole, err = mesh.ParseDraft(text); err != nil {
		return draft{}, fmt.Errorf("%s: %w", path, err)
	}
	if d.whole != nil {
		fmt.Fprintln(env.Stderr, "This is a mesh file, of which a revision takes only the questions: not its key, epoch, step, engine, turn, contacts or signers.")
	}
	for line := range strings.Lines(string(text)) {
		rest, found := strings.CutPrefix(strings.TrimSpace(line), followsPrefix)
		digits, _, _ := strings.Cut(rest, ";")
		if number, err := strconv.ParseUint(digits, 10, 32); found && err == nil {
			d.follows = new(uint32(number))
		}
	}
	return d, nil
}

// awayFromNodes reports whether an error only means that this machine runs no node, and the operator named none.
func awayFromNodes(flags *flag.FlagSet, err error) bool {
	named := false
	flags.Visit(func(f *flag.Flag) { named = named || f.Name == "http" })
	return !named && nobodyListens(err)
}

// newestRevision returns what the next revision replaces: the questions in force, or those that are waiting for their epoch.
// The status has the lineage of its successor, with all units.
func newestRevision(ctx context.Context, client *tidepool.Client) (*mesh.Revision, tidepool.Status, error) {
	status, err := client.Status(ctx)
	switch {
	case err != nil:
		return nil, status, err
	case !status.Joined:
		return nil, status, errors.New("the node has not joined, so it knows neither the mesh's time nor its newest revision")
	case status.Revision.Newest > 0 && status.Revision.Lineage == "":
		if status.Revision.Lineage, err = lineageOfOlderNode(ctx, client); err != nil {
			return nil, status, err
		}
	}
	newest, err := fetchNewest(ctx, client, status.Revision)
	if err != nil {
		return nil, status, err
	}
	units := mesh.UnitsIn(status.Revision.Lineage).With(newest.Questions.Units())
	status.Revision.Lineage = mesh.WithUnits(status.Revision.Lineage, units)
	return newest, status, nil
}

func fetchNewest(ctx context.Context, client *tidepool.Client, held tidepool.Revisions) (*mesh.Revision, error) {
	if held.Newest == held.Active {
		questions, err := questionsOf(ctx, client)
		return &mesh.Revision{Number: held.Active, Questions: questions}, err
	}
	reply, err := client.Revision(ctx)
	if err != nil {
		return nil, err
	}
	return mesh.ReadUnverified([]byte(reply.Document))
}

// lineageOfOlderNode works out from the revisions of a node of an earlier release what its status lacks.
func lineageOfOlderNode(ctx context.Context, client *tidepool.Client) (string, error) {
	reply, err := client.Revision(ctx)
	if err != nil || reply.Document == "" {
		return "", err
	}
	var losers []*mesh.Revision
	for _, conflict := range reply.Conflicts {
		lost, err := mesh.ReadUnverified([]byte(conflict.Document))
		if err != nil {
			return "", err
		}
		losers = append(losers, lost)
	}
	newest, err := mesh.ReadUnverified([]byte(reply.Document))
	if err != nil {
		return "", err
	}
	return newest.Lineage(losers), nil
}

// shownRevision is what `revision show --json` prints.
type shownRevision struct {
	tidepool.Revisions
	// Text is the newest questions, as in a mesh file.
	Text string `json:"text"`
}

func revisionShowCommand(env Env, flags *flag.FlagSet) action {
	client := reader(flags)
	asJSON := flags.Bool("json", false, "print the revisions' numbers and the newest questions as JSON")
	return func(ctx context.Context, _ []string) error {
		newest, status, err := newestRevision(ctx, client)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(env.Stdout, shownRevision{status.Revision, newest.Questions.Text()})
		}
		_, err = fmt.Fprintf(env.Stdout, "# The newest questions of %q, which is on %s.\n"+
			"# Edit them, then run `tidepool revision preview` on this file.\n"+
			followsPrefix+"%d; keep these lines to sign without a node.\n%s%s",
			status.Mesh, describeRevisions(status.Revision), newest.Number, mesh.LineageLine(status.Revision.Lineage), newest.Questions.Text())
		return err
	}
}

// removals is what the operator has asked a revision to remove.
type removals []string

func removalsFlag(flags *flag.FlagSet) *removals {
	var names removals
	flags.Func("remove", "allow the removal of `NAME`: a field, a model, or a part as in region.north; may be repeated", func(name string) error {
		names = append(names, name)
		return nil
	})
	return &names
}

func (r *removals) has(name string) bool { return slices.Contains(*r, name) }

func printChanges(w io.Writer, from *mesh.Revision, revised *mesh.Questions) (differ bool) {
	changes := mesh.Diff(from.Questions, revised)
	if len(changes) == 0 {
		fmt.Fprintf(w, "These are the questions of revision %d.\n", from.Number)
		return false
	}
	fmt.Fprintf(w, "Changes from revision %d:\n", from.Number)
	for _, change := range changes {
		fmt.Fprintf(w, "  %s\n", change)
	}
	return true
}

func submitCommand(env Env, flags *flag.FlagSet) action {
	connect := writer(flags)
	return func(ctx context.Context, operands []string) error {
		path, err := oneOperand(operands, "the file that `tidepool revision sign` printed, or - for standard input")
		if err != nil {
			return err
		}
		document, err := readInput(env, path)
		if err != nil {
			return err
		}
		client, err := connect()
		if err != nil {
			return err
		}
		reply, err := client.SubmitRevision(ctx, document)
		if err != nil {
			return err
		}
		state := "pending until an answer names it"
		if reply.State == tidepool.RevisionInForce {
			state = "in force"
		}
		fmt.Fprintf(env.Stdout, "Saved on this router, and %s. The node is on %s.\n", state, describeRevisions(reply.Revisions))
		return nil
	}
}
