package cli

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/plainhttp"
	"tidepool.example/tidepool/internal/plaintext"
	"tidepool.example/tidepool/internal/store"
)

const (
	defaultHTTP = "127.0.0.1:7441"
	defaultData = "tidepool-data"
	// requestTimeout allows for a write to slow flash.
	requestTimeout = 20 * time.Second
)

// reader declares the flag that names a node, and returns a client that is ready once flags are parsed.
func reader(flags *flag.FlagSet) *tidepool.Client {
	// A transport of its own ignores HTTP_PROXY, which must never see a token or a key.
	client := &tidepool.Client{HTTP: plainhttp.Client{Timeout: requestTimeout}}
	flags.StringVar(&client.Addr, "http", defaultHTTP, "the node's HTTP address, as `HOST:PORT`")
	return client
}

// writer is reader for commands that need the node's token.
func writer(flags *flag.FlagSet) func() (*tidepool.Client, error) {
	return withToken(flags, reader(flags))
}

func withToken(flags *flag.FlagSet, client *tidepool.Client) func() (*tidepool.Client, error) {
	dir := flags.String("data", findData(), "the node's data folder `DIR`, for its token")
	return func() (_ *tidepool.Client, err error) {
		if client.Token, err = store.ReadToken(*dir); err != nil {
			return nil, fmt.Errorf("this needs the token in the node's data folder (see --data): %w", err)
		}
		return client, nil
	}
}

// printReply makes a command that asks a node one thing, and prints it for people or with --json as it came.
func printReply[T any](env Env, flags *flag.FlagSet, ask func(*tidepool.Client, context.Context) (T, error), forPeople func(io.Writer, T) error) action {
	client := reader(flags)
	asJSON := flags.Bool("json", false, "print the API's reply")
	return func(ctx context.Context, _ []string) error {
		reply, err := ask(client, ctx)
		switch {
		case err != nil:
			return err
		case *asJSON:
			return printJSON(env.Stdout, reply)
		}
		return forPeople(env.Stdout, reply)
	}
}

// questionsOf returns the questions in force on a node.
func questionsOf(ctx context.Context, client *tidepool.Client) (*mesh.Questions, error) {
	questions, err := client.Questions(ctx)
	if err != nil {
		return nil, err
	}
	return mesh.ParseQuestions([]byte(questions.Text))
}

// dataFolders lists those that exist of the node's default data folder and those of the Debian and OpenWrt packages.
func dataFolders() (found []string) {
	for _, dir := range []string{defaultData, "/var/lib/tidepool", "/etc/tidepool/data"} {
		if _, err := os.Lstat(dir); err == nil {
			found = append(found, dir)
		}
	}
	return found
}

func findData() string { return append(dataFolders(), defaultData)[0] }

func nobodyListens(err error) bool { return errors.Is(err, syscall.ECONNREFUSED) }

// outOfReach reports whether a call failed on the way to or from the node, as it does while a router boots.
func outOfReach(err error) bool {
	if _, mistyped := errors.AsType[*net.AddrError](err); mistyped {
		return false
	}
	_, onTheWay := errors.AsType[*net.OpError](err)
	return onTheWay || nobodyListens(err) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.DeadlineExceeded)
}

func explainFailure(err error) error {
	if failure, ok := errors.AsType[*tidepool.Error](err); ok && failure.Code == http.StatusUnauthorized {
		return errors.New("the node refused the token; is --data the folder of the node at --http?")
	}
	if nobodyListens(err) {
		return fmt.Errorf("no node is listening; start one, or name its address with --http (%w)", err)
	}
	return err
}

func explainRefusal(r *tidepool.Refusal) string {
	if r.FirstAnswerInSeconds > 0 {
		return fmt.Sprintf("Not converged: this router has just started. First figures within about %.0f s.", math.Ceil(r.FirstAnswerInSeconds))
	}
	text := fmt.Sprintf("Not converged for epoch %d: %s.", r.Epoch.ID, r.Reason)
	if r.RetryInSeconds > 0 {
		text += fmt.Sprintf(" Try again in %.0f s.", math.Ceil(r.RetryInSeconds))
	}
	return text
}

// printJSON writes one line, so that a stream of values can be appended to a file.
func printJSON(w io.Writer, value any) error { return json.NewEncoder(w).Encode(value) }

// readInput reads a text file, or standard input for "-".
func readInput(env Env, path string) ([]byte, error) {
	source := env.Stdin
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		source = file
	}
	text, err := plaintext.Read(source, mesh.MaxFileBytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return []byte(text), nil
}

// listFlag collects comma-separated values from one or more uses of a flag.
func listFlag(flags *flag.FlagSet, list *[]string, name, usage string) {
	flags.Func(name, usage, func(text string) error {
		*list = append(*list, strings.FieldsFunc(text, func(r rune) bool { return r == ',' || r == ' ' })...)
		return nil
	})
}
