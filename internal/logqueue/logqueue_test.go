package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"time"
)

func TestAStalledReaderGetsTheOldestLinesAndTheNumberLost(t *testing.T) {
	reader, writer := io.Pipe()
	q := New(writer)
	for i := range capacity + 5 {
		fmt.Fprintln(q, i)
	}
	go q.Drain(func(lines uint32) { fmt.Fprintln(q, "lost", lines) })
	q.Flush(time.Millisecond)
	lines := bufio.NewScanner(reader)
	for i := range capacity + 1 {
		want := fmt.Sprint(i)
		if i == capacity {
			want = "lost 5"
		}
		if lines.Scan(); lines.Text() != want {
			t.Fatalf("got %q, want %q", lines.Text(), want)
		}
	}
}
