package main

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/sync/syncer"
	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// fleet is the large group's connected devices. Each is the real protocol client, kept to one gateway, with no disk.
type fleet struct {
	devices           []*device
	welcomed, holders atomic.Int64 // Holders have the shared folder.
	oddTeams          atomic.Bool  // With -cost, whose turn it is to save.

	mu    sync.Mutex
	saves []*save // By file id, less firstFile.
}

const firstFile = 1 << 32

type device struct {
	*link.Client
	folder atomic.Uint64 // One of its team's.
}

type save struct {
	began time.Time
	left  int // Members who have yet to hear of it.
	took  time.Duration
}

func connect(ctx context.Context, s *studio) (*fleet, error) {
	authority, err := identity.LoadAuthority(filepath.Dir(s.layout.Servers[0].Dir))
	f, gateways := &fleet{}, s.Meta.Map().Addresses(identity.Gateway)
	for i := 0; i < *crowd**online && err == nil; i++ {
		name := deviceName(i / *online, i%*online)
		certificate, _ := authority.Sign(identity.Peer{Role: identity.Device, Name: name, Key: identity.PublicKey(keyOf(name))}, time.Now())
		var credentials *identity.Credentials
		if credentials, err = s.Dialer.Credentials.Join(keyOf(name), certificate); err == nil {
			f.start(ctx, credentials, gateways[i%len(gateways)])
		}
		err = f.await(ctx, err, func() bool { return int64(i)-f.welcomed.Load() < 200 })
	}
	return f, f.await(ctx, err, func() bool { return int(f.welcomed.Load()) == len(f.devices) })
}

func (f *fleet) start(ctx context.Context, credentials *identity.Credentials, gateway string) {
	d, followed := &device{}, map[uint64]bool{}
	var held int64
	d.Client = link.New(link.Config{
		Gateways: []string{gateway}, Logger: slog.New(slog.DiscardHandler), OnUpdate: f.hear,
		Dialer: rpc.Dialer{Credentials: credentials, Network: func(ctx context.Context, address string) (net.Conn, error) {
			if address != gateway {
				return nil, net.ErrClosed
			}
			return rpc.DialTCP(ctx, address)
		}},
		OnWelcome: func(welcome *wire.Welcome) {
			if len(followed) == 0 {
				defer f.welcomed.Add(1)
			}
			var holds int64
			for _, grant := range welcome.Grants {
				if grant.Folder.Name == sharedFolder {
					holds = 1
				} else if strings.HasSuffix(grant.Folder.Name, "-0") {
					d.folder.Store(grant.Folder.Id)
				}
				if !followed[grant.Folder.Id] {
					followed[grant.Folder.Id] = true
					d.Subscribe(grant.Folder.Id, nil)
				}
			}
			f.holders.Add(holds - held)
			held = holds
		},
	})
	f.devices = append(f.devices, d)
	go d.Run(ctx)
}

// await returns an earlier error at once.
func (*fleet) await(ctx context.Context, earlier error, done func() bool) error {
	for earlier == nil && !done() {
		clock.Sleep(ctx, 5*time.Millisecond)
		earlier = ctx.Err()
	}
	return earlier
}

// saveSteadily is an open loop. A save is timed from when it was due, and sent until it is taken.
func (f *fleet) saveSteadily(ctx context.Context) {
	const stride = 7919 // A prime, so that every device has its turn.
	for i, due := 0, time.Now(); clock.Sleep(ctx, time.Until(due)); i, due = i+1, due.Add(time.Second/time.Duration(*rate)) {
		f.mu.Lock()
		f.saves = append(f.saves, &save{began: due, left: teamSize * *online})
		f.mu.Unlock()
		author := i * stride % len(f.devices)
		if *cost && inOddTeam(author / *online) != f.oddTeams.Load() {
			author = (author + teamSize**online) % len(f.devices)
		}
		d, data := f.devices[author], make([]byte, 4096)
		rand.Read(data)
		hash := wire.Sum(data)
		op := &wire.Op{
			Id: hash[:wire.IDSize], File: firstFile + uint64(i), Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte(rand.Text())},
			Content: &wire.Content{Size: uint64(len(data)), Hashes: hash[:]},
		}
		go func() {
			batch := syncer.Batch{Folder: d.folder.Load(), Ops: []*wire.Op{op}, Read: func(wire.Hash) ([]byte, error) { return data, nil }}
			for _, err := syncer.Commit(ctx, d.Client, batch); err != nil && clock.Sleep(ctx, time.Second); {
				_, err = syncer.Commit(ctx, d.Client, batch)
			}
		}()
	}
}

func (f *fleet) hear(update *wire.Update) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, revision := range update.Revisions {
		s := f.saves[revision.File-firstFile]
		s.left, s.took = s.left-1, time.Since(s.began)
	}
}

// delaysSince waits for the saves from a time until now to reach their last members, and returns their times in order.
func (f *fleet) delaysSince(ctx context.Context, since time.Time) (delays []time.Duration, _ error) {
	f.mu.Lock()
	saves := slices.DeleteFunc(slices.Clone(f.saves), func(s *save) bool { return s.began.Before(since) })
	f.mu.Unlock()
	err := f.await(ctx, nil, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		for ; len(saves) > 0 && saves[0].left == 0; saves = saves[1:] {
			delays = append(delays, saves[0].took)
		}
		return len(saves) == 0
	})
	slices.Sort(delays)
	return delays, err
}
