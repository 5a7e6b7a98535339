package cli

import (
	"flag"
	"fmt"
	"io"

	"tidepool.example/tidepool"
)

func gossipCommand(env Env, flags *flag.FlagSet) action {
	return printReply(env, flags, (*tidepool.Client).Gossip, printGossip)
}

func printGossip(w io.Writer, g tidepool.Gossip) error {
	t := newTable(w)
	fmt.Fprintf(t, "In epoch %d this router swapped halves %d times, with %d different partners.\n", g.Epoch.ID, g.Exchanges, g.Partners)
	fmt.Fprint(t, "Its estimate of a mean is the value that it holds over the weight. `tidepool stats` has the bounds.\n\n")
	names := sortedKeys(g.Fields)
	row := func(label string, cell func(tidepool.Mass) string) {
		fmt.Fprint(t, label)
		for _, name := range names {
			fmt.Fprint(t, "\t", cell(g.Fields[name]))
		}
		fmt.Fprintln(t)
	}
	rounds := 0
	for _, name := range names {
		fmt.Fprint(t, "\t", name)
		rounds = max(rounds, len(g.Fields[name].Rounds))
	}
	fmt.Fprintln(t)
	digits := func(x float64) string { return fmt.Sprintf("%.7g", x) }
	for round := range rounds {
		row(fmt.Sprint("round ", round+1), func(m tidepool.Mass) string {
			// A field's rounds begin once the node holds some of its weight.
			if i := round - (rounds - len(m.Rounds)); i >= 0 {
				return digits(m.Rounds[i])
			}
			return "-"
		})
	}
	row("value", func(m tidepool.Mass) string { return digits(m.Value) })
	row("weight", func(m tidepool.Mass) string { return digits(m.Weight) })
	row("estimate", func(m tidepool.Mass) string {
		if m.Weight == 0 {
			return "-"
		}
		return digits(m.Estimate)
	})
	return t.Flush()
}
