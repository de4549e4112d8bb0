package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device"
	"vouch/internal/device/sync/syncer"
	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const filesPerDirectory = 1000

// fill commits files straight to the servers, with a device's credentials. Their directories' names begin with prefix.
func fill(ctx context.Context, state, name, prefix string, count int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, folder, err := connect(ctx, state, name)
	if err != nil {
		return err
	}
	create := func(kind wire.Kind, directory uint64, name string) *wire.Op {
		op := &wire.Op{
			Id: make([]byte, wire.IDSize), Kind: kind,
			Place:      &wire.Place{Directory: directory, Name: []byte(name)},
			Attributes: &wire.Attributes{Mode: 0o755, MtimeNs: time.Now().UnixNano()},
		}
		rand.Read(op.Id)
		op.File = binary.BigEndian.Uint64(op.Id) | 2
		return op
	}
	var commits errgroup.Group
	commits.SetLimit(8)
	made := 0
	for n, name, size := 0, "wide", count/10; made < count; n, name, size = n+1, fmt.Sprint("d", n), filesPerDirectory {
		directory := create(wire.Kind_DIRECTORY, wire.RootDirectory, prefix+name)
		if _, err := syncer.Commit(ctx, client, syncer.Batch{Folder: folder, Ops: []*wire.Op{directory}}); err != nil {
			return err
		}
		size = min(size, count-made)
		for first := 0; first < size; first += wire.MaxCommitOps {
			var batch []*wire.Op
			blocks := map[wire.Hash][]byte{}
			for i := first; i < min(size, first+wire.MaxCommitOps); i++ {
				op, data := create(wire.Kind_FILE, directory.File, strconv.Itoa(i)), fmt.Appendln(nil, "file", made+i)
				hash := wire.Sum(data)
				op.Content, blocks[hash], batch = &wire.Content{Size: uint64(len(data)), Hashes: hash[:]}, data, append(batch, op)
			}
			commits.Go(func() error {
				_, err := syncer.Commit(ctx, client, syncer.Batch{
					Folder: folder, Ops: batch, Read: func(hash wire.Hash) ([]byte, error) { return blocks[hash], nil },
				})
				return err
			})
		}
		made += size
	}
	return commits.Wait()
}

func connect(ctx context.Context, state, name string) (client *link.Client, folder uint64, err error) {
	settings, err := device.LoadSettings(state)
	if err != nil {
		return nil, 0, err
	}
	credentials, err := identity.LoadCredentials(state)
	if err != nil {
		return nil, 0, err
	}
	welcomes := make(chan *wire.Welcome, 1)
	client = link.New(link.Config{Gateways: settings.Gateways, Dialer: rpc.Dialer{Credentials: credentials}, OnWelcome: func(w *wire.Welcome) {
		select {
		case welcomes <- w:
		default:
		}
	}})
	go client.Run(ctx)
	select {
	case welcome := <-welcomes:
		at := slices.IndexFunc(welcome.Grants, func(g *wire.Grant) bool { return g.Folder.Name == name })
		return client, welcome.Grants[at].Folder.Id, nil
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
}
