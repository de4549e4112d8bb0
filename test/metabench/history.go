package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
)

const (
	day          = 24 * time.Hour
	dataFolders  = 1000
	dataVersions = 3
	// Every folder has this many files a day older than the rest, so that a like
	// amount of history falls due at each size.
	agedFiles = 50
	// Long runs in one folder keep a load local, so that it is rewritten less.
	fillStep    = 30_000
	historyFile = "history.json"
)

// history is one metadata server's data, grown by real commits.
type history struct {
	dir     string
	Began   time.Time
	Folders []uint64
	Files   int // In each folder.
}

func (h *history) revisions() int { return h.Files * dataFolders * dataVersions }

// clockAt returns how far ahead a clock must be to show so long after the history began.
func (h *history) clockAt(after time.Duration) time.Duration { return time.Until(h.Began.Add(after)) }

// needHistory grows a history in dir, unless an earlier run left one there.
func needHistory(ctx context.Context, dir string, revisions int) (*history, error) {
	h := &history{dir: dir, Began: time.Now()}
	encoded, err := os.ReadFile(filepath.Join(dir, historyFile))
	if !errors.Is(err, fs.ErrNotExist) {
		return h, errors.Join(err, json.Unmarshal(encoded, h))
	}
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	if err := h.grow(ctx, revisions); err != nil {
		return nil, err
	}
	encoded, err = json.Marshal(h)
	return h, errors.Join(err, os.WriteFile(filepath.Join(dir, historyFile), encoded, 0o600))
}

func (h *history) grow(ctx context.Context, revisions int) error {
	c, err := startCluster(ctx, h.dir, 1, dataFolders)
	if err != nil {
		return err
	}
	defer c.close()
	h.Folders, h.Files = c.folders, agedFiles
	if err := errors.Join(c.fill(ctx, 0, agedFiles, dataVersions), c.expire(ctx), c.restart(ctx, day)); err != nil {
		return err
	}
	for h.revisions() < revisions {
		step := min(fillStep, (revisions-h.revisions())/(dataFolders*dataVersions)+1)
		if err := c.fill(ctx, h.Files, h.Files+step, dataVersions); err != nil {
			return err
		}
		h.Files += step
	}
	fmt.Printf("%.1f million revisions loaded at %.0f a second\n", float64(h.revisions())/1e6, float64(h.revisions())/time.Since(h.Began).Seconds())
	return c.settle(ctx)
}

// settle waits out the compactions that a bulk load leaves behind.
func (c *cluster) settle(ctx context.Context) error {
	for {
		before := c.usage().cpu
		time.Sleep(5 * time.Second)
		if c.usage().cpu-before < 250*time.Millisecond || ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// copyTo returns the history's size. Tables never change, so the copy shares them.
func (h *history) copyTo(dir string) (size int64, _ error) {
	err := filepath.Walk(h.dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil {
			return err
		}
		target := dir + strings.TrimPrefix(path, h.dir)
		if info.IsDir() {
			return os.Mkdir(target, 0o700)
		}
		if size += info.Size(); filepath.Ext(path) == ".sst" {
			return os.Link(path, target)
		}
		data, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(target, data, 0o600))
	})
	return size, err
}
