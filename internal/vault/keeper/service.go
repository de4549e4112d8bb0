package keeper

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/vault"
	"vouch/internal/wire"
)

const (
	objectsAtOnce = 16
	poll          = time.Second
	longestRest   = 8 * time.Second
	// fencedRest lets one of two servers that each take themselves for the keeper finish a page.
	fencedRest = 30 * time.Second
)

// ErrNoKey means that a server has not been given the vault's key.
var ErrNoKey = errors.New("it has no " + vault.KeyFile)

// Service is one server's keepers. It takes up a key file that appears or changes.
type Service struct {
	// Shared lacks the vault and the slots.
	Shared  Config
	KeyPath string
	// Kept returns the shards that this server is to keep.
	Kept   func() []uint32
	Logger *slog.Logger

	mu       sync.Mutex
	text     []byte // Of the key file.
	vault    *vault.Vault
	unusable error
	problems map[uint32]error
}

// Config reads the key file, and fails if there is no vault to use.
func (s *Service) Config() (Config, error) {
	text, err := os.ReadFile(s.KeyPath)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		s.text, s.vault, s.unusable = nil, nil, ErrNoKey
	case err != nil:
		s.text, s.vault, s.unusable = nil, nil, err
	case s.text == nil || !bytes.Equal(text, s.text):
		var key *vault.Key
		if key, s.unusable = vault.ParseKey(text); s.unusable == nil {
			s.vault, s.unusable = vault.Open(key)
		}
		if s.text = text; s.unusable != nil {
			s.vault = nil
		}
	}
	c := s.Shared
	c.Vault = s.vault
	return c, s.unusable
}

// Status has the problem of one of its shards, if any has one.
func (s *Service) Status() *wire.KeeperStatus {
	c, err := s.Config()
	if err != nil {
		return &wire.KeeperStatus{Problem: err.Error()}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	status := &wire.KeeperStatus{Vault: c.Vault.ID()}
	if len(s.problems) > 0 {
		status.Problem = s.problems[slices.Min(slices.Collect(maps.Keys(s.problems)))].Error()
	}
	return status
}

// Run returns once ctx has ended.
func (s *Service) Run(ctx context.Context) {
	type duty struct {
		vault *vault.Vault
		shard uint32
	}
	slots, stops := make(chan struct{}, objectsAtOnce), map[duty]context.CancelFunc{}
	var keepers sync.WaitGroup
	defer keepers.Wait()
	for ok := true; ok; ok = clock.Sleep(ctx, poll) {
		var kept []uint32
		c, err := s.Config()
		if c.Slots = slots; err == nil {
			kept = s.Kept()
		}
		for d, stop := range stops {
			if d.vault != c.Vault || !slices.Contains(kept, d.shard) {
				stop()
				delete(stops, d)
			}
		}
		for _, shard := range kept {
			if d := (duty{c.Vault, shard}); stops[d] == nil {
				ctx, stop := context.WithCancel(ctx)
				stops[d] = stop
				keepers.Go(func() { s.keep(ctx, &Keeper{Config: c, Shard: shard}) })
			}
		}
	}
}

func (s *Service) keep(ctx context.Context, k *Keeper) {
	defer s.note(k.Shard, nil)
	for rest := poll; ; {
		more, err := k.Step(ctx)
		if ctx.Err() != nil {
			return
		}
		switch s.note(k.Shard, cmp.Or(err, k.Trouble)); {
		case errors.Is(err, ErrFenced):
			clock.Sleep(ctx, rand.N(fencedRest))
		case err != nil:
			clock.Sleep(ctx, rest)
			rest = min(2*rest, longestRest)
		case !more:
			rest = poll
			clock.Sleep(ctx, poll/2+rand.N(poll)) // So that keepers do not wake together.
		}
	}
}

func (s *Service) note(shard uint32, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil || errors.Is(err, ErrFenced) {
		delete(s.problems, shard)
		return
	}
	if s.problems == nil {
		s.problems = map[uint32]error{}
	}
	if s.problems[shard] == nil {
		s.Logger.Warn("cannot keep a shard in the vault, and will try again", "shard", shard, "error", err)
	}
	s.problems[shard] = err
}
