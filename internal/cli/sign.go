package cli

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/plaintext"
	"tidepool.example/tidepool/internal/protocol"
)

// defaultNoticeEpochs leaves an operator time to submit a revision, and it time to spread.
const defaultNoticeEpochs = 10

func signCommand(env Env, flags *flag.FlagSet) action {
	client := reader(flags)
	meshPath := meshFlag(flags)
	keyPath := signingKeyFlag(flags, meshPath)
	removes := removalsFlag(flags)
	var plan schedule
	flags.Uint64Var(&plan.number, "number", 0, "the revision's number `N` (default one more than the node's newest or, with no node, than the one that the file follows)")
	flags.Int64Var(&plan.fromEpoch, "from-epoch", 0, "the `ID` of the first epoch that it applies to")
	flags.Func("in", "or the `TIME` until it applies (default ten epochs); under half an epoch may cost an answer", func(text string) error {
		notice, err := time.ParseDuration(text)
		plan.notice = &notice
		return err
	})
	return func(ctx context.Context, operands []string) error {
		if err := plan.validate(); err != nil {
			return err
		}
		draft, err := readDraft(env, operands)
		if err != nil {
			return err
		}
		file, err := mesh.Load(*meshPath)
		if err != nil {
			return err
		}
		if draft.whole != nil && !file.SameSettings(draft.whole) {
			return fmt.Errorf("the draft differs from %s in more than its questions, and a revision carries nothing else; "+
				"take the other keys out of it, and change them in each router's mesh file", *meshPath)
		}
		plan.lineage, plan.follows = draft.lineage, draft.follows
		key, err := readSigningKey(keyPath())
		if err != nil {
			return err
		}
		newest, err := plan.completeFromNode(ctx, client, file)
		if awayFromNodes(flags, err) {
			if err = plan.completeFromDraft(file.Schedule()); err == nil {
				fmt.Fprintln(env.Stderr, "No node runs here, so this goes by this machine's clock. Removals are checked when it is submitted.")
			}
		}
		if err != nil {
			return err
		}
		lineage, err := plan.keepingUnits(file, draft.questions)
		if err != nil {
			return err
		}
		if newest != nil {
			printChanges(env.Stderr, newest, draft.questions)
			if err := mesh.CheckRemovals(newest, draft.questions, removes.has); err != nil {
				return err
			}
		}
		revision, err := file.SignAfter(lineage, key, uint32(plan.number), plan.date(file.Schedule()), draft.questions, *removes...)
		if err != nil {
			return err
		}
		first := file.Schedule().FirstFrom(revision.FromEpoch)
		fmt.Fprintf(env.Stderr, "Revision %d applies from epoch %d, which ends at %s UTC. Submit it well before then.\n",
			revision.Number, first, file.Schedule().End(first).Format(time.DateTime))
		_, err = env.Stdout.Write(revision.Document)
		return err
	}
}

func readSigningKey(path string) (mesh.SigningKey, error) {
	key, err := plaintext.Load(path, mesh.MaxFileBytes, func(text string) (mesh.SigningKey, error) {
		return mesh.ParseSigningKey([]byte(text))
	})
	if err != nil {
		return mesh.SigningKey{}, fmt.Errorf("the signing key (see --signing-key): %w", err)
	}
	return key, nil
}

// schedule is a revision's number, first epoch and lineage; zero means not given.
type schedule struct {
	number    uint64
	fromEpoch int64
	notice    *time.Duration
	lineage   string
	// follows is the number of the revision that it was made from, if that is known.
	follows *uint32
}

// date is the earliest under which the revision applies to no epoch before its first.
func (s *schedule) date(epochs mesh.Schedule) mesh.Date {
	if s.fromEpoch < 0 {
		return s.fromEpoch // which the signing refuses
	}
	return epochs.Date(protocol.EpochID(s.fromEpoch-1)) + 1
}

// keepingUnits refuses questions that change a unit. Otherwise it returns the lineage to sign them with.
func (s *schedule) keepingUnits(file *mesh.File, revised *mesh.Questions) (string, error) {
	listed := mesh.UnitsIn(s.lineage)
	units := file.Revision.Units().With(listed)
	err := units.Check(revised)
	if err != nil && len(listed) == 0 {
		err = fmt.Errorf("%w. This goes by the mesh file, as the draft lists no units: start from this release's `tidepool revision show`", err)
	}
	return mesh.WithUnits(s.lineage, units.Beyond(revised)), err
}

func (s *schedule) validate() error {
	switch {
	case s.number > math.MaxUint32:
		return usageError("--number is too large")
	case s.notice != nil && (*s.notice < 0 || s.fromEpoch != 0):
		return usageError("give either --from-epoch or an --in that is not negative")
	}
	return nil
}

// complete fills in what was not given, for a revision that is signed now.
func (s *schedule) complete(now time.Time, epochs mesh.Schedule) {
	s.number = cmp.Or(s.number, uint64(*cmp.Or(s.follows, new(uint32)))+1)
	if s.fromEpoch == 0 {
		s.fromEpoch = int64(epochs.EndedBy(now.Add(*cmp.Or(s.notice, new(defaultNoticeEpochs*epochs.Epoch))))) + 1
	}
}

// completeFromNode goes by the mesh's time and its newest revision, which it returns. It asks no node, and returns nil, if all was given.
func (s *schedule) completeFromNode(ctx context.Context, client *tidepool.Client, file *mesh.File) (*mesh.Revision, error) {
	if s.number != 0 && s.fromEpoch != 0 {
		return nil, nil
	}
	newest, status, err := newestRevision(ctx, client)
	switch {
	case err != nil:
		return nil, err
	case status.Mesh != file.Name:
		return nil, fmt.Errorf("the node is in mesh %q and the mesh file is for %q", status.Mesh, file.Name)
	case status.MeshID != "" && status.MeshID != file.ID:
		return nil, fmt.Errorf("the node is in another mesh named %q: its id is %s, and the mesh file's is %q; stop it, or name a node of this mesh with --http", file.Name, status.MeshID, file.ID)
	}
	s.lineage, s.follows = status.Revision.Lineage, &newest.Number
	s.complete(status.MeshTime, file.Schedule())
	return newest, nil
}

// completeFromDraft goes by this machine's clock and the revision that the draft says it follows.
func (s *schedule) completeFromDraft(epochs mesh.Schedule) error {
	if s.number == 0 && s.follows == nil {
		return errors.New("no node runs here, and the file does not say which revision it follows; " +
			"edit the output of `tidepool revision show`, or give --number, or name a node with --http")
	}
	s.complete(time.Now(), epochs)
	return nil
}
