package main

import (
	"context"
	"crypto/rand"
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

// fill commits files straight to the servers, with a device's credentials.
func fill(ctx context.Context, state string, count int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	client, folder, err := connect(ctx, state)
	if err != nil {
		return err
	}
	var directories, members []*wire.Op
	blocks := map[wire.Hash][]byte{}
	create := func(kind wire.Kind, directory uint64, name string) *wire.Op {
		op := &wire.Op{
			Id: make([]byte, wire.IDSize), File: uint64(2 + len(directories) + len(members)), Kind: kind,
			Place:      &wire.Place{Directory: directory, Name: []byte(name)},
			Attributes: &wire.Attributes{Mode: 0o755, MtimeNs: time.Now().UnixNano()},
		}
		rand.Read(op.Id)
		return op
	}
	for name, size := "wide", count/10; len(members) < count; name, size = fmt.Sprint("d", len(directories)-1), filesPerDirectory {
		directory := create(wire.Kind_DIRECTORY, wire.RootDirectory, name)
		directories = append(directories, directory)
		for i := range min(size, count-len(members)) {
			op, data := create(wire.Kind_FILE, directory.File, strconv.Itoa(i)), fmt.Appendln(nil, "file", len(members))
			hash := wire.Sum(data)
			op.Content, blocks[hash] = &wire.Content{Size: uint64(len(data)), Hashes: hash[:]}, data
			members = append(members, op)
		}
	}
	for _, ops := range [][]*wire.Op{directories, members} {
		var commits errgroup.Group
		commits.SetLimit(4)
		for batch := range slices.Chunk(ops, wire.MaxCommitOps) {
			commits.Go(func() error {
				_, err := syncer.Commit(ctx, client, syncer.Batch{
					Folder: folder, Ops: batch, Read: func(hash wire.Hash) ([]byte, error) { return blocks[hash], nil },
				})
				return err
			})
		}
		if err := commits.Wait(); err != nil {
			return err
		}
	}
	return nil
}

func connect(ctx context.Context, state string) (client *link.Client, folder uint64, err error) {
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
		return client, welcome.Grants[0].Folder.Id, nil
	case <-ctx.Done():
		return nil, 0, ctx.Err()
	}
}
