package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	admin "vouch/internal/cluster"
	"vouch/internal/identity"
	"vouch/internal/meta/control"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	gateways        = 2
	filesInADir     = 100
	revisionsInBulk = 768
)

// cluster is Vouch's metadata service, with clients that act as gateways do.
type cluster struct {
	processes
	dir      string
	founding *wire.ClusterMap
	admin    *metaclient.Client
	gateways []*metaclient.Client
	folders  []uint64
	pushed   atomic.Int64 // Revisions that the gateways have heard of.
}

func startCluster(ctx context.Context, dir string, servers, folders int) (*cluster, error) {
	if err := found(dir, servers); err != nil {
		return nil, err
	}
	c, err := openCluster(ctx, dir, 0)
	if err != nil {
		return nil, err
	}
	change := &wire.Change{}
	for i := range folders {
		change.CreateFolders = append(change.CreateFolders, fmt.Sprint("folder", i))
	}
	reply, err := c.admin.Change(ctx, change)
	if err != nil {
		c.close()
		return nil, err
	}
	for _, folder := range reply.Folders {
		c.folders = append(c.folders, folder.Id)
	}
	return c, nil
}

// found writes a new cluster's keys and map.
func found(dir string, servers int) error {
	addresses, err := admin.FreeAddresses(servers)
	if err != nil {
		return err
	}
	var members []*wire.Server
	for i, address := range addresses {
		members = append(members, &wire.Server{Name: fmt.Sprint("meta", i+1), Role: string(identity.Meta), Address: address})
	}
	founding, err := control.Found(members, control.DefaultShards)
	if err != nil {
		return err
	}
	authority, err := identity.NewAuthority(time.Now())
	if err != nil {
		return err
	}
	encoded, err := founding.MarshalVT()
	return errors.Join(err, os.MkdirAll(dir, 0o700), authority.Save(dir), os.WriteFile(filepath.Join(dir, mapFile), encoded, 0o600))
}

// readFounding reads what found wrote.
func readFounding(dir string) (*identity.Authority, *wire.ClusterMap, error) {
	authority, err := identity.LoadAuthority(dir)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := os.ReadFile(filepath.Join(dir, mapFile))
	if err != nil {
		return nil, nil, err
	}
	founding := &wire.ClusterMap{}
	return authority, founding, founding.UnmarshalVT(encoded)
}

// openCluster starts the servers whose data is in dir, with their clocks so far ahead.
func openCluster(ctx context.Context, dir string, ahead time.Duration) (*cluster, error) {
	authority, founding, err := readFounding(dir)
	if err != nil {
		return nil, err
	}
	credentials, err := authority.Issue(identity.Admin, "bench", time.Now())
	if err != nil {
		return nil, err
	}
	config := metaclient.Config{Dialer: rpc.Dialer{Credentials: credentials}}
	for _, server := range founding.Servers {
		admin.KeepAddress(server.Address)
		config.Seeds = append(config.Seeds, server.Address)
	}
	c := &cluster{dir: dir, founding: founding, admin: metaclient.New(config)}
	for range gateways {
		c.gateways = append(c.gateways, metaclient.New(config))
	}
	if err := c.restart(ctx, ahead); err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

func (c *cluster) close() {
	for _, client := range append(c.gateways, c.admin) {
		client.Close()
	}
	c.kill()
}

// restart kills every server, and returns once each shard has committed again.
func (c *cluster) restart(ctx context.Context, ahead time.Duration) error {
	c.kill()
	for _, server := range c.founding.Servers {
		if err := c.startServer(ctx, server.Name, ahead); err != nil {
			return err
		}
	}
	return c.eachShard(func(shard uint32) error { return c.admin.ForgetReleased(ctx, shard, 0) })
}

func (c *cluster) startServer(ctx context.Context, name string, ahead time.Duration) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return c.start(ctx, false, program, "serve", c.dir, name, "--ahead", ahead.String())
}

func (c *cluster) eachShard(do func(shard uint32) error) error {
	var calls errgroup.Group
	for _, shard := range metaclient.Shards(c.founding) {
		calls.Go(func() error { return do(shard) })
	}
	return calls.Wait()
}

// follow makes the servers push every commit to every gateway until ctx ends.
func (c *cluster) follow(ctx context.Context) {
	for _, gateway := range c.gateways {
		for _, shard := range metaclient.Shards(c.founding) {
			go func() {
				_ = gateway.Follow(ctx, shard, nil, func(event *wire.ShardEvent) { // It ends with ctx.
					for _, commit := range event.Commits {
						c.pushed.Add(int64(len(commit.Revisions)))
					}
				})
			}()
		}
	}
}

func (c *cluster) save(ctx context.Context, s save) error {
	ops := []*wire.Op{s.op()}
	return c.commit(ctx, s.folder, s.file, ops)
}

func (c *cluster) commit(ctx context.Context, folder, device int, ops []*wire.Op) error {
	commit := &wire.ShardCommit{Folder: c.folders[folder], Device: fmt.Sprint("device", (folder*31+device%8)%120_000), Ops: ops, Epoch: 1}
	reply, err := c.gateways[device%gateways].Commit(ctx, commit)
	if err != nil {
		return err
	}
	if len(reply.Outcomes) != len(ops) {
		return errors.New("a commit was sent back")
	}
	for _, outcome := range reply.Outcomes {
		if outcome.Result != wire.Outcome_APPLIED {
			return fmt.Errorf("an uncontended op was %s %s", outcome.Result, outcome.Reason)
		}
	}
	return nil
}

// fill gives every folder the files numbered [from, to), each with some versions.
func (c *cluster) fill(ctx context.Context, from, to, versions int) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(64)
	for folder := range c.folders {
		calls.Go(func() error {
			var ops []*wire.Op
			for file := from; file < to; file++ {
				if file%filesInADir == 0 {
					ops = append(ops, directoryOp(folder, file/filesInADir))
				}
				for version := range versions {
					ops = append(ops, save{folder, file, version}.op())
				}
				if len(ops) >= revisionsInBulk || file == to-1 {
					if err := c.commit(ctx, folder, file, ops); err != nil {
						return err
					}
					ops = nil
				}
			}
			return nil
		})
	}
	return calls.Wait()
}

// draw makes random-looking bytes that can be worked out again, so that the
// benchmark need not remember a hundred million ids.
func draw(purpose byte, numbers ...int) wire.Hash {
	seed := append(make([]byte, 0, 32), purpose)
	for _, n := range numbers {
		seed = binary.BigEndian.AppendUint64(seed, uint64(n))
	}
	return wire.Sum(seed)
}

func fileID(purpose byte, folder, n int) uint64 {
	drawn := draw(purpose, folder, n)
	return binary.BigEndian.Uint64(drawn[:]) | 2
}

func directoryOp(folder, n int) *wire.Op {
	id := draw('D', folder, n)
	return &wire.Op{
		Id: id[:wire.IDSize], File: fileID('d', folder, n), Kind: wire.Kind_DIRECTORY, Attributes: &wire.Attributes{Mode: 0o755},
		Place: &wire.Place{Directory: wire.RootDirectory, Name: fmt.Append(nil, "scene", n)},
	}
}

// op is a save of a one-block file. Saves that create files use the first directory.
func (s save) op() *wire.Op {
	id, hash, directory := draw('o', s.folder, s.file, s.version), draw('h', s.folder, s.file, s.version), s.file/filesInADir
	if s.file >= firstNewFile {
		directory = 0
	}
	op := &wire.Op{
		Id: id[:wire.IDSize], File: fileID('f', s.folder, s.file),
		Place:      &wire.Place{Directory: fileID('d', s.folder, directory), Name: fmt.Appendf(nil, "render_%06d.exr", s.file)},
		Attributes: &wire.Attributes{Mode: 0o644, MtimeNs: time.Now().UnixNano()},
		Content:    &wire.Content{Size: 1 + uint64(binary.BigEndian.Uint16(hash[:])), Hashes: hash[:]},
	}
	if s.version > 0 {
		parent := draw('o', s.folder, s.file, s.version-1)
		op.Verb, op.Parent = wire.Op_WRITE, parent[:wire.IDSize]
	}
	return op
}
