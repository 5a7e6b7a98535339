package live

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/plainhttp"
)

// fetch hands a source's reply to read. It can outlast ctx only on a file or a program that the kernel will not let go of.
func fetch(ctx context.Context, s mesh.Source, read func(io.Reader) error) error {
	switch {
	case s.File != "":
		return fetchFile(ctx, s.File, s.MaxAge, read)
	case s.URL != "":
		return fetchURL(ctx, s.URL, read)
	}
	return fetchOutput(ctx, s.Command, read)
}

func fetchFile(ctx context.Context, path string, maxAge time.Duration, read func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if maxAge > 0 && time.Since(info.ModTime()).Abs() > maxAge {
		return fmt.Errorf("%s was last written at %s, which is more than its max_age of %v from now", path, info.ModTime().UTC().Format(time.RFC3339), maxAge)
	}
	return read(file)
}

func fetchURL(ctx context.Context, address string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	request.Close, request.GetBody = true, func() (io.ReadCloser, error) { return http.NoBody, nil }
	reply, err := plainhttp.Loopback{Next: plainhttp.Client{}, Lookup: net.DefaultResolver.LookupNetIP}.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%s replied with status %d", address, reply.StatusCode)
	}
	return read(reply.Body)
}

// lingering is how long a program's standard error may stay open after its end.
const lingering = 100 * time.Millisecond

// fetchOutput believes a program only if it ends well. Whatever it has started ends with it.
func fetchOutput(ctx context.Context, command []string, read func(io.Reader) error) error {
	cmd := exec.Command(command[0], command[1:]...)
	var complaint firstBytes
	cmd.Stderr, cmd.WaitDelay, cmd.SysProcAttr = &complaint, lingering, ownGroup()
	output, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	end := func() {
		killGroup(cmd.Process)
		output.Close()
	}
	defer end()
	defer context.AfterFunc(ctx, end)()
	watched := &endWatcher{Reader: output}
	readErr := read(watched)
	if !watched.ended { // the rest is of no use, and the program may never stop
		end()
	}
	exit, failed := errors.AsType[*exec.ExitError](cmd.Wait())
	if failed && (watched.ended || exit.Exited()) {
		return fmt.Errorf("the command ended with %w%s", exit, complaint.quoted())
	}
	return readErr
}

type endWatcher struct {
	io.Reader
	ended bool
}

func (w *endWatcher) Read(p []byte) (int, error) {
	n, err := w.Reader.Read(p)
	w.ended = errors.Is(err, io.EOF)
	return n, err
}

// firstBytes keeps the start of what a program complains of.
type firstBytes struct {
	kept   [200]byte
	length int
}

func (b *firstBytes) Write(p []byte) (int, error) {
	b.length += copy(b.kept[b.length:], p)
	return len(p), nil
}

// ReadFrom spares io.Copy's buffer of 32 KiB. It hangs up on a program that complains without end.
func (b *firstBytes) ReadFrom(r io.Reader) (n int64, err error) {
	const mostBytes = 64 << 10
	return io.CopyBuffer(struct{ io.Writer }{b}, io.LimitReader(r, mostBytes), make([]byte, len(b.kept)))
}

func (b *firstBytes) quoted() string {
	if text := strings.TrimSpace(string(b.kept[:b.length])); text != "" {
		return fmt.Sprintf(", saying %q", text)
	}
	return ""
}
