package tidepool_test

import (
	"errors"
	"io"
	"slices"
	"testing"

	"tidepool.example/tidepool"
)

func TestAFollowerBearsSomeHangUpsButNotEndlessOnes(t *testing.T) {
	const answer = "HTTP/1.1 200 OK\r\n" + tidepool.AgeHeader + ": 1\r\nConnection: close\r\n\r\n" + `{"status": "ok", "epoch": {"id": 8}}`
	after := func(hangUps int) (*tidepool.Answer, error) {
		return replying(t, append(slices.Repeat([]string{""}, hangUps), answer)...).StatsAfter(t.Context(), 7)
	}
	if got, err := after(5); err != nil || got.Epoch.ID != 8 {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := after(100); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v", err)
	}
}
