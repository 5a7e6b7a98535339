package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/query"
)

// A signature lasts for as long as it may take to reach a router.
const signedHereFor, signedAwayFor = 5 * time.Minute, 24 * time.Hour

const askGuide = `
  tidepool ask 'count by firmware'
  tidepool ask 'count, mean(loss), p95(uplink_mbps) where firmware = "24.10.1" and uplink_mbps < 20 by model, region'
  tidepool ask 'top 10 loss where model = "wr841"' --for 10m --json

Figures: count; count, sum, mean, variance, min, max, median, p99.9 or trimmed_mean of a (FIELD); top or bottom N FIELD.
Filters: =, !=, <, <=, >, >=, in (A, B) and is missing, joined by and, or and not.

If the signing key is on another machine:

  tidepool ask --sign 'count by firmware' | ssh ROUTER tidepool ask --signed -
`

type ask struct {
	env                        Env
	flags                      *flag.FlagSet
	client                     *tidepool.Client
	authorize                  func() (*tidepool.Client, error)
	keyPath                    func() string
	meshPath                   *string
	runFor                     time.Duration
	json, sign, list           bool
	signed, fields, show, stop string
}

func askCommand(env Env, flags *flag.FlagSet) action {
	a := &ask{env: env, flags: flags, client: reader(flags), meshPath: meshFlag(flags)}
	a.authorize, a.keyPath = withToken(flags, a.client), signingKeyFlag(flags, a.meshPath)
	flags.DurationVar(&a.runFor, "for", 0, "print each new answer for this `TIME`, up to 24h, instead of one")
	flags.BoolVar(&a.json, "json", false, "print the API's reply, on one line for each answer")
	flags.BoolVar(&a.sign, "sign", false, "only print the signed question, which any router takes for 24 hours; needs no node")
	flags.StringVar(&a.fields, "fields", "", "with --sign, check it against this `FILE` from \"revision show\" (default the node's fields, or else the mesh file's)")
	flags.StringVar(&a.signed, "signed", "", "ask what --sign has printed to this `FILE`; needs no key")
	flags.BoolVar(&a.list, "list", false, "list the questions that are running or have lately ended")
	flags.StringVar(&a.show, "show", "", "print the answers to the question with this `ID`")
	flags.StringVar(&a.stop, "stop", "", "end the question with this `ID`; routers that are cut off end it once they are back")
	return a.run
}

func (a *ask) run(ctx context.Context, operands []string) error {
	text := strings.Join(operands, " ")
	modes := slices.DeleteFunc([]bool{text != "", a.signed != "", a.list, a.show != "", a.stop != ""}, func(given bool) bool { return !given })
	switch {
	case len(modes) != 1:
		return usageError("give a question in quotes, such as 'count by region', or else one of --signed, --list, --show and --stop")
	case text == "" && (a.sign || a.runFor != 0):
		return usageError("--sign and --for go with the question's text: its time is signed with it")
	case a.fields != "" && !a.sign:
		return usageError("--fields goes with --sign")
	case a.runFor < 0 || a.runFor > mesh.MaxAskFor:
		return usageError("--for is from 0 to 24h")
	case a.sign:
		return a.signAway(ctx, text)
	case a.list:
		return a.printList(ctx)
	case a.stop != "":
		return a.end(ctx, a.stop)
	case a.show != "":
		_, err := a.follow(ctx, a.show)
		return err
	case a.signed != "":
		document, err := readInput(a.env, a.signed)
		if err != nil {
			return err
		}
		return a.submit(ctx, document)
	}
	return a.signHere(ctx, text)
}

func (a *ask) signFor(file *mesh.File, fields *mesh.Questions, text string, expires time.Time) (*mesh.Ask, error) {
	q, err := query.Parse(text, fields)
	if err != nil {
		return nil, usageError(err.Error())
	}
	key, err := readSigningKey(a.keyPath())
	if err != nil {
		return nil, err
	}
	if file.Revision == nil { // no file was read, so the node is the judge of the signer
		file.Signers = []ed25519.PublicKey{key.Signer()}
	}
	return file.SignAsk(key, q.Text, q.Units(), a.runFor, expires)
}

func (a *ask) signHere(ctx context.Context, text string) error {
	status, err := a.client.Status(ctx)
	if err != nil {
		return err
	}
	fields, err := questionsOf(ctx, a.client)
	if err != nil {
		return err
	}
	signed, err := a.signFor(&mesh.File{Name: status.Mesh}, fields, text, status.MeshTime.Add(signedHereFor))
	if err != nil {
		return err
	}
	return a.submit(ctx, signed.Document)
}

func (a *ask) signAway(ctx context.Context, text string) error {
	file, err := mesh.Load(*a.meshPath)
	if err != nil {
		return err
	}
	fields, err := a.fieldsAway(ctx, file)
	if err != nil {
		return err
	}
	signed, err := a.signFor(file, fields, text, time.Now().Add(signedAwayFor))
	if err != nil {
		return err
	}
	_, err = a.env.Stdout.Write(signed.Document)
	return err
}

func (a *ask) fieldsAway(ctx context.Context, file *mesh.File) (*mesh.Questions, error) {
	if a.fields != "" {
		text, err := readInput(a.env, a.fields)
		if err != nil {
			return nil, err
		}
		fields, err := mesh.ParseQuestions(text)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", a.fields, err)
		}
		return fields, nil
	}
	fields, err := questionsOf(ctx, a.client)
	if awayFromNodes(a.flags, err) {
		fmt.Fprintln(a.env.Stderr, "No node runs here, so this goes by the mesh file's fields. If a revision has changed them, see --fields.")
		return file.Revision.Questions, nil
	}
	return fields, err
}

// submit follows a question to its end. If the command ends first, for whatever cause, it ends it for the mesh too.
func (a *ask) submit(ctx context.Context, document []byte) error {
	if _, err := a.authorize(); err != nil {
		return err
	}
	signal.Ignore(syscall.SIGPIPE) // or Go ends the process at its first line after the reader has gone

	asked, err := a.client.Ask(context.WithoutCancel(ctx), document) // only the id in the reply can stop it
	if errors.Is(err, tidepool.ErrOutcomeUnknown) {
		// To give it again could undo another's stop.
		return fmt.Errorf("the question may be running; `tidepool ask --list` on any router shows it, and `--stop` ends it: %w", err)
	}
	if err != nil {
		return err
	}
	ended, err := a.follow(ctx, asked.ID)
	if ended {
		return cmp.Or(err, a.stoppedByAnother(ctx, asked))
	}
	if failure := a.end(context.WithoutCancel(ctx), asked.ID); failure != nil {
		return errors.Join(err, fmt.Errorf("the question may still be running, and `tidepool ask --stop %s` on any router ends it: %w", asked.ID, failure))
	}
	return err
}

// stoppedByAnother fails if a question that has ended had fewer epochs than it was given.
func (a *ask) stoppedByAnother(ctx context.Context, given tidepool.Ask) error {
	if given.ForSeconds == 0 {
		return nil
	}
	now, err := a.client.Asked(ctx, given.ID)
	if err == nil && now.Last.ID-now.First.ID < given.Last.ID-given.First.ID {
		return fmt.Errorf("question %s was stopped before its time, by `ask --stop` or by another command that gave the same signed text", given.ID)
	}
	return nil
}

func (a *ask) end(ctx context.Context, id string) error {
	if _, err := a.authorize(); err != nil {
		return err
	}
	stopped, err := a.client.StopAsk(ctx, id)
	if err == nil {
		fmt.Fprintf(a.env.Stderr, "Question %s is stopped.\n", stopped.ID)
	}
	return err
}

func (a *ask) printList(ctx context.Context) error {
	asks, err := a.client.Asks(ctx)
	switch {
	case err != nil:
		return err
	case a.json:
		return printJSON(a.env.Stdout, tidepool.Asks{Asks: asks})
	case len(asks) == 0:
		_, err = fmt.Fprintln(a.env.Stdout, "No question is running or has lately ended.")
		return err
	}
	t := newTable(a.env.Stdout)
	fmt.Fprintln(t, "id\tstate\tlast epoch ends\tquestion")
	for _, asked := range asks {
		fmt.Fprintf(t, "%s\t%s\t%s\t%s\n", asked.ID, asked.State, formatTime(asked.Last.End), asText(asked.Question))
	}
	return t.Flush()
}
