package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"tidepool.example/tidepool/internal/sleep"
)

// savesPerEpoch bounds the sightings that a power cut loses. Events are saved as they happen.
const savesPerEpoch = 4

func (m *machine) saveSoon() {
	select {
	case m.changed <- struct{}{}:
	default:
	}
}

// keepSaved saves the history and logs progress until ctx ends.
func (m *machine) keepSaved(ctx context.Context) error {
	saving, progress := time.NewTicker(m.Epoch/savesPerEpoch), time.NewTicker(m.Epoch)
	defer saving.Stop()
	defer progress.Stop()
	for {
		if err := m.save(); err != nil {
			return err
		}
		sleep.For(ctx, m.tick()) // lets a burst of events share one save
		select {
		case <-ctx.Done():
			return nil
		case <-progress.C:
			m.logProgress()
		case <-saving.C:
		case <-m.changed:
		}
	}
}

func (m *machine) logProgress() {
	m.mu.Lock()
	defer m.mu.Unlock()
	attrs := []any{"at", fmt.Sprintf("%.1f/%d", m.lengths(m.now()), m.Scenario.Epochs+1), "joined_here", len(m.joined)}
	if newest := m.history.Answers.values; newest != nil {
		attrs = append(attrs, "newest_count", decode(newest[0]), "answers", len(m.history.Answers.Answers))
	}
	m.cfg.Log.Info("playing", attrs...)
}

func (m *machine) save() error {
	var text []byte
	var err error
	m.edit(func(h *History) {
		if h.Until = m.now(); m.cfg.HistoryPath != "" {
			text, err = json.Marshal(h)
		}
	})
	if text == nil {
		return err
	}
	dir := filepath.Dir(m.cfg.HistoryPath)
	if err := renameio.WriteFile(m.cfg.HistoryPath, compress(text), 0o644, renameio.WithTempDir(dir)); err != nil {
		return fmt.Errorf("saving the history: %w", err)
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
