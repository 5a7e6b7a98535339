package daemon

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"tidepool.example/tidepool/internal/store"
)

var (
	errStillReading = errors.New("the node is still reading its data folder")
	errDiskHangs    = errors.New("an earlier write is still waiting for the disk")
)

// queue is a lock that is granted in order of arrival, so a change whose client has given up cannot overtake a later one.
type queue chan struct{}

func (q queue) Lock()   { q <- struct{}{} }
func (q queue) Unlock() { <-q }

// beginChange takes changing for an operator's change, or says why none can be made now.
func (d *Daemon) beginChange() error {
	if err := d.Unready(); err != nil {
		return err
	}
	select {
	case d.changing <- struct{}{}:
		return nil
	case <-time.After(store.Patience):
		return errDiskHangs
	}
}

// Token returns what a write must bring, or why that is not known.
func (d *Daemon) Token() (string, error) {
	if token := d.token.Load(); token != nil {
		return *token, nil
	}
	if err := d.store.ReadError(store.Token); err != nil {
		return "", err
	}
	return "", errStillReading
}

func (d *Daemon) hasToken() bool { return d.token.Load() != nil }

func (d *Daemon) loadToken() {
	if token := d.store.LoadToken(); token != "" {
		d.token.Store(&token)
	}
}

// folderID goes by the token, which is the one file that every backup of a folder has alike.
func (d *Daemon) folderID() uint64 {
	token := d.token.Load()
	if token == nil {
		return 0
	}
	digest := sha256.Sum256([]byte(*token))
	return binary.BigEndian.Uint64(digest[:])
}
