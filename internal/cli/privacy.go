package cli

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"strings"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/plainhttp"
)

func privacyShowCommand(env Env, flags *flag.FlagSet) action {
	flags.String("data", "", "ignored, so that a script can give the same `DIR` to every privacy command")
	return printReply(env, flags, (*tidepool.Client).Privacy, func(w io.Writer, p tidepool.Privacy) error {
		if err := printPrivacy(w, p); err != nil {
			return err
		}
		_, err := fmt.Fprintf(w, "\nWho can see it\n  - %s\n\nTo change it: tidepool privacy withhold FIELD, share FIELD, or name TEXT.\n", strings.Join(p.Account, "\n  - "))
		return err
	})
}

func withholding(fields []string) tidepool.PrivacyChange {
	return tidepool.PrivacyChange{Withhold: fields}
}

func sharing(fields []string) tidepool.PrivacyChange { return tidepool.PrivacyChange{Share: fields} }

func naming(words []string) tidepool.PrivacyChange {
	return tidepool.PrivacyChange{Name: new(strings.Join(words, " "))}
}

// privacyChangeCommand makes a command whose operands are what wanted describes.
func privacyChangeCommand(changeOf func(operands []string) tidepool.PrivacyChange, wanted string) func(Env, *flag.FlagSet) action {
	return func(env Env, flags *flag.FlagSet) action {
		connect := writer(flags)
		return func(ctx context.Context, operands []string) error {
			if len(operands) == 0 {
				return usageError("give " + wanted)
			}
			client, err := connect()
			if err != nil {
				return err
			}
			client.HTTP = plainhttp.Client{Timeout: requestTimeout + mesh.MaxEpoch/24} // the reply may wait for an epoch's end
			p, err := client.ChangePrivacy(ctx, changeOf(operands))
			if err != nil {
				return err
			}
			return printPrivacy(env.Stdout, p)
		}
	}
}

func printPrivacy(w io.Writer, p tidepool.Privacy) error {
	t := newTable(w)
	if p.Lost {
		fmt.Fprint(t, "The privacy settings were damaged, so everything is withheld until you run `tidepool privacy share FIELD...`.\n\n")
	}
	fmt.Fprintln(t, "What leaves this router, besides its address and that it is up")
	for _, field := range sortedKeys(p.Shared) {
		value := p.Shared[field]
		if x, ok := value.(float64); ok {
			value = mesh.Number(x)
		}
		fmt.Fprintf(t, "  %s\t%v\n", field, value)
	}
	if len(p.Shared) == 0 {
		fmt.Fprintln(t, "  no value")
	}
	fmt.Fprintf(t, "\nWithheld\t%s\nName in lists\t%s\n", cmp.Or(strings.Join(p.Withheld, ", "), "(nothing)"), cmp.Or(p.Name, "(none)"))
	return t.Flush()
}
