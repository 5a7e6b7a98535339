package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/fleet"
	"tidepool.example/tidepool/internal/store"
	"tidepool.example/tidepool/internal/testenv"
)

func onEachEngine(t *testing.T, test func(t *testing.T, newMesh func(testing.TB) *testMesh)) {
	t.Run("mixers", func(t *testing.T) { test(t, newMesh) })
	t.Run("seats", func(t *testing.T) { test(t, newSeatsMesh) })
}

// incident is the mesh of docs/ask.md: of 60 routers, the eight wr841 on an unlisted firmware are slow and lossy. One member's loss is false.
func incident(t *testing.T, m *testMesh) (routers []*router) {
	template, err := os.ReadFile(m.file)
	must(t, err)
	header, _, _ := strings.Cut(string(template), "\n[fields.")
	m.file = m.write("incident.toml", header+`
[fields]
uplink_mbps = {type = "number", min = 0, unit = "Mbit/s"}
loss        = {type = "number", min = 0, max = 1}
region      = {type = "category", values = ["north", "south"]}
model       = {type = "category", values = ["wr841", "archer", "x86"]}
firmware    = {type = "category", values = ["23.05.5"], open = true}
`)
	for i := range 60 {
		firmware, uplink, loss := "23.05.5", 15+i, 0.004
		if i < 22 {
			firmware = "24.10.1"
		}
		if i < 22 && i%3 == 0 {
			uplink, loss = 2+i/3, float64(50+i)/1000
		} else if i == 59 {
			loss = 1
		}
		n := m.plan(0, routers[:min(i, 1)]...)
		n.Record = fmt.Sprintf(`{"firmware": %q, "model": %q, "region": %q, "uplink_mbps": %d, "loss": %v}`,
			firmware, []string{"wr841", "archer", "x86"}[i%3], []string{"north", "south"}[i%2], uplink, loss)
		routers = append(routers, m.start(n))
	}
	for _, r := range routers {
		r.awaitStats("counted all", func(a *tidepool.Answer) bool { return exactly(a, 60) })
	}
	return routers
}

// ask returns the table with single spaces, which must come within two epochs.
func (r *router) ask(args ...string) string {
	r.m.t.Helper()
	start := time.Now()
	table := r.change(append([]string{"ask"}, args...)...)
	if r.m.t.Logf("%q took %v:\n%s", args, time.Since(start), table); time.Since(start) > 2*r.m.epoch {
		r.m.t.Error("that is over two epochs")
	}
	return regexp.MustCompile(" +").ReplaceAllString(table, " ")
}

func TestThreeQuestionsLeadFromASlowMeshToTheRoutersAtFault(t *testing.T) {
	onEachEngine(t, func(t *testing.T, newMesh func(testing.TB) *testMesh) {
		routers := incident(t, newMesh(t))
		r, m := routers[40], routers[40].m
		routers[21].change("privacy", "name", "Mill Lane <roof>")
		before := r.awaitStats("answered", func(*tidepool.Answer) bool { return true })
		contains(t, r.query("stats"), "tidepool ask 'count by firmware'")

		contains(t, r.ask("count by firmware"), "the whole mesh", "23.05.5 38 ± 0 24.10.1 22 ± 0")
		contains(t, r.ask(`count, mean(loss), p95(uplink_mbps) where firmware = "24.10.1" and uplink_mbps < 20 by model, region`),
			"wr841 north 4 ± 0 5.", "wr841 south 4 ± 0 6.", "archer south 1 ± 0 (too few) (too few)")
		lines := r.change("ask", `top 10 loss where model = "wr841"`, "--for", (3 * m.epoch / 2).String(), "--json")
		var asked tidepool.Ask
		epochs := map[int64]bool{}
		for line := range strings.Lines(lines) {
			must(t, json.Unmarshal([]byte(line), &asked))
			epochs[asked.Answer.Epoch.ID] = true
		}
		top := asked.Answer.Rows[0].Figures["top 10 loss"]
		const want = "[{0.071 Mill Lane <roof>} {0.068 } {0.065 } {0.062 } {0.059 } {0.056 } {0.053 } {0.05 } {0.004 } {0.004 }]"
		if len(epochs) != 3 || !*top.Exact || fmt.Sprint(top.Values) != want {
			t.Errorf("got %s", lines)
		}
		contains(t, routers[7].query("ask", "--show", asked.ID), "7.1%", "Mill Lane <roof>", "(no name)")

		signed := m.write("signed.txt", m.ok("ask", "--sign", "--fields", m.write("fields.toml", r.query("revision", "show")), "mean(loss), trimmed_mean(loss), max(loss) by firmware"))
		if table := r.ask("--signed", signed, "--signing-key", "absent"); !regexp.MustCompile(`23.05.5 3.0\d+ ± \S+ % 0.(39|40)\d* ± \S+ % 100%`).MatchString(table) {
			t.Error("the false record must move the mean, and not the trimmed mean")
		}
		r.servedEveryEpoch(before, 60)
	})
}

func TestQuestionsThatCannotRunAreRefusedAndOthersOutliveTheirRouter(t *testing.T) {
	t.Parallel()
	onEachEngine(t, func(t *testing.T, newMesh func(testing.TB) *testMesh) {
		t.Parallel()
		m := newMesh(t)
		routers := m.grow(4)
		r := routers[1]
		if _, stderr, code := m.run("ask", "mean(los)", "--http", r.Node.HTTP); code != 2 || !strings.Contains(stderr, `column 6: unknown field "los"; did you mean "loss"?`) {
			t.Errorf("exit code %d: %s", code, stderr)
		}
		m.ok("init", "--mesh", "other.toml", "--signing-key", "other.key")
		r.refuses("not among the mesh file's signers", "ask", "count", "--signing-key", "other.key")
		r.refuses("--signing-key", "ask", "count", "--signing-key", "absent")
		r.refuses("not signed", "ask", "--signed", m.write("unsigned.txt", "count"))
		token, err := store.ReadToken(r.Node.Dir)
		must(t, err)
		r.Token = token
		var running []tidepool.Ask
		for _, text := range []string{"count", "count by region", "min(uplink_mbps)", "max(uplink_mbps)"} {
			asked, err := r.Ask(t.Context(), []byte(r.query("ask", "--sign", "--for", "1h", text)))
			must(t, err)
			running = append(running, asked)
		}
		r.refuses("4 questions are running", "ask", "count(loss)")

		routers[3].await("heard all four", func() (any, bool) {
			list := routers[3].query("ask", "--list")
			return list, strings.Count(list, "running") == 4
		})
		r = m.start(r.crash())
		r.await("answered after its restart", func() (any, bool) {
			asked, err := r.Asked(t.Context(), running[3].ID)
			return asked, err == nil && asked.Answer != nil && asked.Answer.Count.Value == 4 && asked.Answer.Rows[0].Figures["max(uplink_mbps)"].Number().High == 40
		})
		r.change("ask", "--stop", running[0].ID)
		contains(t, r.ask("sum(uplink_mbps) where uplink_mbps > 20"), "Matching 2 ± 0", "(too few)")
	})
}

// The third router sleeps through the stop, and wakes among routers that have all restarted.
func TestAStoppedQuestionStaysStoppedThoughAllWhoKnowOfItRestart(t *testing.T) {
	t.Parallel()
	onEachEngine(t, func(t *testing.T, newMesh func(testing.TB) *testMesh) {
		t.Parallel()
		for name, survivor := range map[string]int{"the router that confirmed it": 0, "one that had heard of it": 1} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				m := newMesh(t)
				routers := m.grow(3)
				first, sleeper := routers[0], routers[2]
				token, err := store.ReadToken(first.Node.Dir)
				must(t, err)
				first.Token = token
				asked, err := first.Ask(t.Context(), []byte(first.query("ask", "--sign", "--for", "1h", "count")))
				must(t, err)
				awaitState := func(r *router, state string) {
					r.await("had the question "+state, func() (any, bool) {
						got, err := r.Asked(t.Context(), asked.ID)
						return got, err == nil && got.State == state
					})
				}
				awaitState(routers[1], tidepool.AskRunning)
				awaitState(sleeper, tidepool.AskRunning)
				sleeper.Pause()
				first.change("ask", "--stop", asked.ID)
				if survivor == 1 {
					routers[1].await("saved the stop", func() (any, bool) {
						text, err := os.ReadFile(filepath.Join(routers[1].Node.Dir, string(store.Word)))
						return err, strings.Contains(string(text), "stops")
					})
				}
				plans := []fleet.Node{first.crash(), routers[1].crash()}
				// The stop waits in the sleeper's socket, until it is too old to be taken.
				stale := time.Now().Add(2 * epoch)
				m.start(plans[survivor]).awaitStats("answered alone", func(a *tidepool.Answer) bool { return a.Epoch.End.After(stale) })
				sleeper.Resume()
				awaitState(sleeper, tidepool.AskEnded)
			})
		}
	})
}

func TestAQuestionEndsWhenItsReaderHasGone(t *testing.T) {
	t.Parallel()
	onEachEngine(t, func(t *testing.T, newMesh func(testing.TB) *testMesh) {
		t.Parallel()
		r := newMesh(t).grow(1)[0]
		reader, writer, err := os.Pipe()
		must(t, err)
		cmd := exec.CommandContext(t.Context(), testenv.Tidepool(t), "ask", "count", "--for", "24h", "--http", r.Addr, "--data", r.Node.Dir)
		cmd.Dir, cmd.Stdout = r.m.dir, writer
		must(t, cmd.Start())
		must(t, errors.Join(reader.Close(), writer.Close()))
		if err := cmd.Wait(); err == nil {
			t.Error("the command succeeds")
		}
		r.await("ended it", func() (any, bool) {
			asks, err := r.Asks(t.Context())
			return asks, err == nil && len(asks) == 1 && asks[0].State == tidepool.AskEnded
		})
	})
}

func TestAQuestionThatARevisionVoidsEndsOnEveryRouterAndSaysWhy(t *testing.T) {
	t.Parallel()
	onEachEngine(t, func(t *testing.T, newMesh func(testing.TB) *testMesh) {
		t.Parallel()
		m := newMesh(t)
		routers := m.grow(3)
		r := routers[0]
		token, err := store.ReadToken(r.Node.Dir)
		must(t, err)
		r.Token = token
		asked, err := r.Ask(t.Context(), []byte(r.query("ask", "--sign", "--for", "24h", "count where region != west")))
		must(t, err)
		draft := m.write("new.toml", strings.Replace(r.query("revision", "show"), `, "west"`, "", 1))
		r.change("revision", "submit", m.write("signed", r.query("revision", "sign", draft, "--remove", "region.west", "--in", epoch.String())))
		for _, each := range routers {
			each.await("ended it", func() (any, bool) {
				now, err := each.Asked(t.Context(), asked.ID)
				return now, err == nil && now.State == tidepool.AskEnded
			})
			if _, stderr, code := m.run("ask", "--show", asked.ID, "--http", each.Addr); code != 1 || !strings.Contains(stderr, "revision 1 has left the question without meaning") {
				t.Errorf("exit code %d: %s", code, stderr)
			}
		}
	})
}

func TestAFollowedQuestionOutlivesARestartOfItsRouter(t *testing.T) {
	t.Parallel()
	onEachEngine(t, func(t *testing.T, newMesh func(testing.TB) *testMesh) {
		t.Parallel()
		m := newMesh(t)
		r := m.grow(3)[1]
		cmd := exec.CommandContext(t.Context(), testenv.Tidepool(t), "ask", "count", "--for", "24h", "--json", "--http", r.Addr, "--data", r.Node.Dir)
		cmd.Dir = m.dir
		out, err := cmd.StdoutPipe()
		must(t, err)
		must(t, cmd.Start())
		defer func() { _ = errors.Join(cmd.Process.Kill(), cmd.Wait()) }()
		answers := json.NewDecoder(out)
		var asked tidepool.Ask
		must(t, answers.Decode(&asked))
		must(t, answers.Decode(&asked))
		plan := r.crash()
		time.Sleep(time.Second) // several polls fail
		m.start(plan)
		for restarted := time.Now(); asked.Answer.Epoch.End.Before(restarted); {
			must(t, answers.Decode(&asked))
		}
	})
}

func TestTwoCommandsWithOneTextShareAQuestionOnlyIfItIsOneSignedText(t *testing.T) {
	t.Parallel()
	onEachEngine(t, func(t *testing.T, newMesh func(testing.TB) *testMesh) {
		t.Parallel()
		m := newMesh(t)
		r := m.grow(1)[0]
		follow := func(args ...string) (*exec.Cmd, string) {
			cmd := exec.CommandContext(t.Context(), testenv.Tidepool(t), append([]string{"ask", "--json", "--http", r.Addr, "--data", r.Node.Dir}, args...)...)
			cmd.Dir = m.dir
			out, err := cmd.StdoutPipe()
			must(t, err)
			must(t, cmd.Start())
			var asked tidepool.Ask
			must(t, json.NewDecoder(out).Decode(&asked))
			return cmd, asked.ID
		}
		sign := func() string { return r.query("ask", "--sign", "--for", "1h", "count") }
		texts := []string{sign(), sign(), sign()} // two of them within one second
		if texts[0] == texts[1] || texts[1] == texts[2] {
			t.Errorf("two signings gave one text: %q", texts)
		}
		signed := m.write("signed", texts[0])
		first, id := follow("--signed", signed)
		second, same := follow("--signed", signed)
		must(t, errors.Join(second.Process.Signal(os.Interrupt), second.Wait()))
		if err := first.Wait(); same != id || first.ProcessState.ExitCode() != 1 {
			t.Errorf("they followed %s and %s, and the one that stayed ended with %v", id, same, err)
		}
	})
}

func TestASignedQuestionIsReadOnlyInTheUnitThatItWasSignedIn(t *testing.T) {
	t.Parallel()
	onEachEngine(t, func(t *testing.T, newMesh func(testing.TB) *testMesh) {
		t.Parallel()
		m := newMesh(t)
		r := m.grow(3)[0]
		r.awaitAnswer(3, 20)
		sign := func(text, unit string) string {
			fields := strings.ReplaceAll(r.query("revision", "show"), "Mbit/s", unit)
			return m.write("signed.txt", m.ok("ask", "--sign", "--fields", m.write("fields.toml", fields), text))
		}
		r.refuses("gives uplink_mbps in kbit/s", "ask", "--signed", sign("count where uplink_mbps < 20000", "kbit/s"))
		contains(t, r.change("ask", "--signed", sign("count where uplink_mbps < 20000", "Mbit/s")), "3 ± 0")
		contains(t, r.change("ask", "--signed", sign("mean(uplink_mbps)", "kbit/s")), "Mbit/s")
	})
}

func TestAFollowedQuestionThatAwaitsTheDateSaysSoAndIsStopped(t *testing.T) {
	t.Parallel()
	onEachEngine(t, func(t *testing.T, newMesh func(testing.TB) *testMesh) {
		t.Parallel()
		routers, _, _ := newMesh(t).afterAPowerCut(time.Unix(60, 0))
		r, began := routers[0], time.Now()
		lasting := 20 * r.m.epoch
		if r.refuses("is stopped", "ask", "mean(uplink_mbps)", "--for", lasting.String()); time.Since(began) > lasting/2 {
			t.Errorf("the command took %v", time.Since(began))
		}
		r.refuses("lost the date", "ask", "mean(uplink_mbps)", "--for", lasting.String())
	})
}
