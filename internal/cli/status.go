package cli

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

func statusCommand(env Env, flags *flag.FlagSet) action {
	return printReply(env, flags, (*tidepool.Client).Status, printStatus)
}

func printStatus(w io.Writer, s tidepool.Status) error {
	t := newTable(w)
	fmt.Fprintf(t, "Node\t%s on %s, up %v, version %s\n", s.NodeID, s.Listen, seconds(s.UptimeSeconds).Round(time.Second), s.Version)
	fmt.Fprintf(t, "Mesh\t%s, %s, %s\n", s.Mesh, describeEpochs(s), describeRevisions(s.Revision))
	fmt.Fprintf(t, "Keys\t%s\n", describeKeys(s.Keys))
	if s.Alone {
		fmt.Fprint(t, "Alone\tthis router reaches no other, so any figures are only its own\n")
	}
	if s.Joined {
		fmt.Fprintf(t, "Peers\t%d linked, %d known, round trip %.1f ms\n", len(s.Links), s.Contacts, 1000*s.RoundTripSeconds)
	} else {
		fmt.Fprintf(t, "Peers\tnot joined, %d known; a new mesh needs `tidepool found` on one router, once\n", s.Contacts)
	}
	for _, link := range s.Links {
		fmt.Fprintf(t, "\t  %s\n", link)
	}
	fmt.Fprintf(t, "Clock\tmesh time is %s UTC, %+.3f s from this router's\n", s.MeshTime.UTC().Format(time.DateTime), s.ClockOffsetSeconds)
	fmt.Fprintf(t, "Sent\t%s\n", describeTraffic(s.Traffic.SentBytes, s.Traffic.SentPackets, s.UptimeSeconds))
	fmt.Fprintf(t, "Received\t%s\n", describeTraffic(s.Traffic.ReceivedBytes, s.Traffic.ReceivedPackets, s.UptimeSeconds))
	fmt.Fprintf(t, "Rejected\t%s\n", describeRejected(s.Rejected))
	fmt.Fprintf(t, "Counted\t%s\n", describeCounted(s))
	if s.NotMixing != "" {
		fmt.Fprintf(t, "Not mixing\t%s; it hands its record in to others instead\n", s.NotMixing)
	}
	fmt.Fprintf(t, "Last pass\t%s\n", describePass(s.LastPass))
	printLive(t, s.Live)
	if len(s.Problems) == 0 {
		fmt.Fprint(t, "Problems\tnone\n")
	}
	for _, p := range s.Problems {
		fmt.Fprintf(t, "Problem\t%s: %s\n", p.Kind, p.Detail)
	}
	if spelling := mesh.Spelling(s.Mesh); spelling != "" && len(s.Links) == 0 {
		fmt.Fprintf(t, "Note\t%s\n", spelling)
	}
	return t.Flush()
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func describeCounted(s tidepool.Status) string {
	switch {
	case s.Counted:
		return "yes: a receipt proves that the newest answer covers this router"
	case s.FirstAnswerInSeconds > 0:
		return fmt.Sprintf("not yet: just started, first figures within about %.0f s", math.Ceil(s.FirstAnswerInSeconds))
	case justStarted(s):
		return "not yet: a router is counted once it has run for a whole epoch"
	default:
		return "unconfirmed: no receipt proves that a current answer covers this router"
	}
}

func describeEpochs(s tidepool.Status) string {
	text := fmt.Sprint("epochs of ", seconds(s.EpochSeconds))
	if s.Engine != "" {
		text += fmt.Sprintf(" that end every %v, the %s engine (a preview)", s.Step(), s.Engine)
	}
	return text
}

// justStarted reports whether the router may not yet have run for all of the epoch that it serves.
func justStarted(s tidepool.Status) bool { return s.UptimeSeconds < 2*s.EpochSeconds }

func describeRevisions(r tidepool.Revisions) string {
	switch {
	case r.Newest != r.Active:
		return fmt.Sprintf("revision %d; revision %d follows from epoch %d (pending)", r.Active, r.Newest, r.NewestFrom)
	case r.State == tidepool.RevisionPending:
		return fmt.Sprintf("revision %d (pending)", r.Active)
	}
	return fmt.Sprintf("revision %d", r.Active)
}

func describeTraffic(bytes, packets uint64, uptimeSeconds float64) string {
	return fmt.Sprintf("%s in %d packets, %s/s", formatBytes(float64(bytes)), packets, formatBytes(float64(bytes)/uptimeSeconds))
}

func describeRejected(counts map[string]uint64) string {
	var parts []string
	for _, cause := range sortedKeys(counts) {
		if counts[cause] > 0 {
			parts = append(parts, fmt.Sprintf("%d %s", counts[cause], strings.ReplaceAll(cause, "_", " ")))
		}
	}
	if parts == nil {
		return "no packets"
	}
	return strings.Join(parts, ", ")
}

func describePass(p *tidepool.Pass) string {
	if p == nil {
		return "none yet"
	}
	text := fmt.Sprintf("epoch %d: %s", p.Epoch, p.Outcome)
	if p.TookSeconds > 0 {
		text += fmt.Sprintf(" after %.2f s", p.TookSeconds)
	}
	if p.Mixer {
		text += "; this router was a mixer"
	} else if !p.Entered {
		text += "; no mixer confirmed this router's record"
	}
	if p.Adopted > 0 {
		text += fmt.Sprintf("; it stood in for %d failed routers", p.Adopted)
	}
	parts := []string{text}
	for _, s := range p.Setbacks {
		parts = append(parts, fmt.Sprintf("%s in attempt %d", s.Cause, s.Attempt))
	}
	return strings.Join(parts, "; ")
}

func acceptLossesCommand(env Env, flags *flag.FlagSet) action {
	connect := writer(flags)
	force := flags.Bool("force", false, "do it even with no peer, no answer or a side of under half, which may only be cut off")
	return func(ctx context.Context, _ []string) error {
		client, err := connect()
		if err != nil {
			return err
		}
		accept := client.AcceptLosses
		if *force {
			accept = client.ForceAcceptLosses
		}
		if err := accept(ctx); err != nil {
			return err
		}
		fmt.Fprintln(env.Stdout, "The routers that this one can reach now count as the whole mesh. Answers say so within two epochs.")
		return nil
	}
}
