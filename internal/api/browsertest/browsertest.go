// Package browsertest drives a node's page in headless Chromium, for tests.
package browsertest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"tidepool.example/tidepool/internal/testenv"
)

// patience bounds waits that only a failure would exhaust.
const patience = time.Minute

// screenshotsVariable names the folder in which Check saves pictures, if it is set.
const screenshotsVariable = "TIDEPOOL_SCREENSHOTS"

var screens = []struct {
	name, scheme  string
	width, height int64
}{
	{"small", "light", 320, 568},
	{"phone", "dark", 390, 844},
	{"desktop", "light", 1100, 800},
}

// Page is an open tab. Its methods fail the test.
type Page struct {
	t   *testing.T
	ctx context.Context
	url string

	mu     sync.Mutex
	errors []string
}

// Open loads url in a browser that lasts as long as the test.
func Open(t *testing.T, url string) *Page {
	t.Helper()
	testenv.Long(t)
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(testenv.NeedProgram(t, "chromium")),
		chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true),
		chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0), // Chromium will not start as root otherwise
	)
	browser, closeBrowser := chromedp.NewExecAllocator(t.Context(), options...)
	t.Cleanup(closeBrowser)
	ctx, closeTab := chromedp.NewContext(browser)
	t.Cleanup(closeTab)
	p := &Page{t: t, ctx: ctx, url: url}
	messages := chromedp.Console(ctx)
	go func() {
		for message, err := range messages {
			if err != nil {
				return
			}
			p.note(message)
		}
	}()
	p.do(chromedp.Navigate(url))
	return p
}

// note keeps the console's errors, apart from the API's failures that the page expects and explains.
func (p *Page) note(m chromedp.ConsoleMessage) {
	expected := m.Source == "network" && strings.HasPrefix(m.URL, p.url+"v1/")
	if m.IsException() || m.Type == "error" && !expected {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.errors = append(p.errors, m.String())
	}
}

func (p *Page) consoleErrors() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return strings.Join(p.errors, "\n")
}

func (p *Page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	if err := chromedp.Do(p.ctx, steps...); err != nil {
		p.t.Fatal(err)
	}
}

func (p *Page) await(format string, args ...any) {
	p.t.Helper()
	condition := fmt.Sprintf(format, args...)
	poll := chromedp.Poll[bool](condition, chromedp.WithPollingInterval(50*time.Millisecond), chromedp.WithPollingTimeout(patience))
	if _, err := chromedp.Run(p.ctx, poll); err != nil {
		text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText")) // only to explain the failure
		p.t.Fatalf("waiting for %s: %v\n%s\nThe page says:\n%s", condition, err, p.consoleErrors(), text)
	}
}

func literal(v any) []byte {
	text, _ := json.Marshal(v) // strings always encode
	return text
}

// Shows waits until the page shows all of the texts at once.
func (p *Page) Shows(texts ...string) {
	p.t.Helper()
	p.await("%s.every(text => document.body.innerText.includes(text))", literal(texts))
}

// Hides waits until the page shows none of the texts.
func (p *Page) Hides(texts ...string) {
	p.t.Helper()
	p.await("!%s.some(text => document.body.innerText.includes(text))", literal(texts))
}

// Holds waits until a JavaScript expression is true.
func (p *Page) Holds(expression string) {
	p.t.Helper()
	p.await("%s", expression)
}

// Run runs JavaScript statements in the page.
func (p *Page) Run(script string) {
	p.t.Helper()
	p.Holds("(() => {" + script + "; return true})()")
}

// Resize sets the size of the screen.
func (p *Page) Resize(width, height int64) {
	p.t.Helper()
	p.do(chromedp.EmulateViewport(width, height, chromedp.EmulateScale(2)))
	p.await("innerWidth === %d", width)
}

// Count waits until exactly n elements match a CSS selector.
func (p *Page) Count(selector string, n int) {
	p.t.Helper()
	p.await("document.querySelectorAll(%s).length === %d", literal(selector), n)
}

// Click clicks the element that a CSS selector matches.
func (p *Page) Click(selector string) {
	p.t.Helper()
	p.Run(fmt.Sprintf("document.querySelector(%s).scrollIntoView({block: 'center'})", literal(selector))) // not under the header
	p.do(chromedp.Click(chromedp.CSS(selector)))
}

// brokenNumbers lists the numbers that take two lines or leave their card.
const brokenNumbers = `(() => {
	const broken = [], texts = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT), range = new Range();
	for (let text; (text = texts.nextNode()); ) {
		if (!text.parentElement.checkVisibility() || text.parentElement.matches("h1")) continue; // a long name is cut short
		const card = text.parentElement.closest(".card, body").getBoundingClientRect();
		for (const {0: number, index} of text.data.matchAll(/\d[\d,.:–]*%?/g)) {
			range.setStart(text, index);
			range.setEnd(text, index + number.length);
			const boxes = [...range.getClientRects()];
			if (boxes.some(box => box.top !== boxes[0].top || box.left < card.left || box.right > card.right)) broken.push(number);
		}
	}
	return broken.join(" ");
})()`

// Check holds the page, on each screen, to what must be true in every state: it fits
// the width, breaks no number, has loaded nothing from elsewhere, and shows no slip of the code.
func (p *Page) Check(name string) {
	p.t.Helper()
	for _, screen := range screens {
		p.Resize(screen.width, screen.height)
		media := emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: screen.scheme}}}
		if _, err := chromedp.Call(p.ctx, emulation.SetEmulatedMedia, media); err != nil {
			p.t.Fatal(err)
		}
		p.save(name + "-" + screen.name + ".png")
		p.Holds("document.documentElement.scrollWidth <= innerWidth")
		if broken, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](brokenNumbers)); err != nil || broken != "" {
			p.t.Errorf("%s at %d px: numbers that break across lines or stick out: %s %v", name, screen.width, broken, err)
		}
	}
	p.await("performance.getEntriesByType('resource').every(entry => entry.name.startsWith(%s))", literal(p.url))
	p.await(`!/undefined|NaN|\[object/.test(document.body.innerHTML)`)
	if errors := p.consoleErrors(); errors != "" {
		p.t.Errorf("the console has errors:\n%s", errors)
	}
}

func (p *Page) save(name string) {
	p.t.Helper()
	dir := os.Getenv(screenshotsVariable)
	if dir == "" {
		return
	}
	picture, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(dir, name), picture, 0o644)
	}
	if err != nil {
		p.t.Fatal(err)
	}
}
