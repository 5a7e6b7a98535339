package cli

import (
	"cmp"
	"flag"
	"fmt"
	"io"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

func conflictsCommand(env Env, flags *flag.FlagSet) action {
	return printReply(env, flags, (*tidepool.Client).Revision, printConflicts)
}

func printConflicts(w io.Writer, reply tidepool.RevisionReply) error {
	if len(reply.Conflicts) == 0 {
		fmt.Fprintln(w, "This router knows of no revision that has lost to another of its number.")
	}
	for _, conflict := range reply.Conflicts {
		lost, err := mesh.ReadUnverified([]byte(conflict.Document))
		if err != nil {
			return err
		}
		fmt.Fprintf(w, "# Conflict: this revision %d, from epoch %d, lost to another of that number.\n", lost.Number, cmp.Or(conflict.FromEpoch, lost.FromEpoch))
		if newest, err := mesh.ReadUnverified([]byte(reply.Document)); err == nil { // there is none once its signer is withdrawn
			for _, change := range mesh.Diff(newest.Questions, lost.Questions) {
				fmt.Fprintf(w, "# Beside the newest: %s\n", change)
			}
		}
		fmt.Fprintln(w, lost.Questions.Text())
	}
	return nil
}
