// Package untold keeps the downloads that a device has announced, and records them if its connection ends before it has reported them.
//
// A busy device reports once a minute, which spares the shards' logs. A crash or a revocation would lose that minute.
package untold

import (
	"context"
	"sync"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Downloads are one connection's. The zero value is ready, and safe for concurrent use.
type Downloads struct {
	watch sync.Once

	mu       sync.Mutex
	byFolder map[uint64][]announcement
	count    int
}

type announcement struct {
	*wire.Downloads
	at time.Time
}

// Add has record called, for each folder, once conn ends. It refuses more than one report can have: the device then reports at once.
func (d *Downloads) Add(conn context.Context, some *wire.Downloads, record func(*wire.Downloads)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch n := len(some.Seqs); {
	case n == 0 || n != len(some.AgesMs) || len(some.Revisions) > n*wire.IDSize:
		return rpc.Errorf(rpc.Invalid, "an announcement has some downloads, each with its age")
	case d.count+n > wire.MaxDownloads:
		return rpc.Errorf(rpc.Exists, "%d downloads have been announced, and not reported", d.count)
	case d.byFolder == nil:
		d.byFolder = map[uint64][]announcement{}
	}
	d.byFolder[some.Folder], d.count = append(d.byFolder[some.Folder], announcement{some, time.Now()}), d.count+len(some.Seqs)
	d.watch.Do(func() { context.AfterFunc(conn, func() { d.flush(record) }) })
	return nil
}

// Reported forgets what was announced of a folder.
func (d *Downloads) Reported(folder uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, a := range d.byFolder[folder] {
		d.count -= len(a.Seqs)
	}
	delete(d.byFolder, folder)
}

func (d *Downloads) flush(record func(*wire.Downloads)) {
	d.mu.Lock()
	byFolder := d.byFolder
	d.byFolder, d.count = nil, 0
	d.mu.Unlock()
	for folder, announced := range byFolder {
		all := &wire.Downloads{Folder: folder, Device: announced[0].Device, User: announced[0].User}
		for _, a := range announced {
			all.Seqs, all.Revisions = append(all.Seqs, a.Seqs...), append(all.Revisions, a.Revisions...)
			for _, age := range a.AgesMs {
				all.AgesMs = append(all.AgesMs, age+uint64(time.Since(a.at).Milliseconds()))
			}
		}
		record(all)
	}
}
