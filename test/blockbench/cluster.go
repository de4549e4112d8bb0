package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/cluster"
	"vouch/internal/demo"
	"vouch/internal/wire"
)

const smallBytes = 16 << 10

var folder = wire.FolderID(1, 1)

func newBlocks(count, size int) []blockclient.Block {
	var seed [32]byte
	for i := range seed {
		seed[i] = byte(rand.Uint32())
	}
	random, blocks := rand.NewChaCha8(seed), make([]blockclient.Block, count)
	for i := range blocks {
		data := make([]byte, size)
		_, _ = random.Read(data) // Never fails.
		blocks[i] = blockclient.Block{Hash: wire.Sum(data), Data: data}
	}
	return blocks
}

// measureCluster plays the part of a gateway to the demo's four block servers.
func measureCluster(ctx context.Context, dir string) error {
	program := filepath.Join(dir, "vouch")
	if err := demo.Build(program, false); err != nil {
		return err
	}
	running, err := demo.Launch(ctx, demo.Config{Program: program, Dir: filepath.Join(dir, "demo")})
	if err != nil {
		return err
	}
	defer running.Stop()
	admin, err := cluster.OpenAdmin(running.Admin)
	if err != nil {
		return err
	}
	defer admin.Close()
	if _, err := admin.Meta.FetchMap(ctx); err != nil {
		return err
	}
	b := bench{ctx, admin.Blocks.Client}
	small, large := newBlocks(60_000, smallBytes), newBlocks(256, wire.BlockSize)
	err = cmp.Or(
		b.put("warm up", newBlocks(32, wire.BlockSize), 8),
		b.put("put 16 KiB, alone", newBlocks(1000, smallBytes), 1),
		b.put("put 16 KiB, 128 at once", small, 128),
		b.get("get 16 KiB, 128 at once", small, 128),
		b.put("put 4 MiB, alone", newBlocks(30, wire.BlockSize), 1),
		b.put("put 1 GiB, 16 blocks at once", large, 16),
		b.get("get 1 GiB, 16 blocks at once", large, 16),
		b.beside(),
	)
	if err != nil {
		return err
	}
	paused := running.Children[slices.IndexFunc(running.Children, func(c *demo.Child) bool { return c.Name == "block1" })]
	paused.Signal(syscall.SIGSTOP)
	return cmp.Or(
		b.put("one paused: put 16 KiB, alone", newBlocks(1000, smallBytes), 1),
		b.put("one paused: put 1 GiB", newBlocks(256, wire.BlockSize), 16),
		b.get("one paused: get 16 KiB, alone", small[:1000], 1),
	)
}

type bench struct {
	ctx    context.Context
	client *blockclient.Client
}

func (b bench) put(what string, blocks []blockclient.Block, atOnce int) error {
	return timed(what, len(blocks), atOnce, func(n int) error { return b.client.Put(b.ctx, folder, 1, blocks[n]) })
}

func (b bench) get(what string, blocks []blockclient.Block, atOnce int) error {
	return timed(what, len(blocks), atOnce, func(n int) error {
		data, err := b.client.Get(b.ctx, folder, blocks[n].Hash)
		if err == nil && !bytes.Equal(data, blocks[n].Data) {
			return fmt.Errorf("block %d came back changed", n)
		}
		return err
	})
}

// beside times small puts while a large file goes up.
func (b bench) beside() error {
	small, large := newBlocks(100, smallBytes), newBlocks(256, wire.BlockSize)
	done := make(chan error)
	go func() { done <- b.put("put 1 GiB, beside small puts", large, 16) }()
	time.Sleep(100 * time.Millisecond)
	return errors.Join(b.put("put 16 KiB, beside 1 GiB", small, 1), <-done)
}
