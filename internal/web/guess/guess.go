// Package guess limits how fast secrets and passwords can be tried at one front.
package guess

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"vouch/internal/weblink"
	"vouch/internal/wire"
)

const remembered = 50_000

// The answers to a guess.
var (
	ErrWrong   = errors.New("that is not the password")
	ErrTooMany = errors.New("there have been too many wrong tries: wait a minute")
)

// table makes each value at its first use.
type table[V any] struct {
	values *lru.Cache[string, V]
	fresh  func() V
}

func newTable[V any](fresh func() V) table[V] {
	values, _ := lru.New[string, V](remembered) // It fails only on a size below one.
	return table[V]{values, fresh}
}

func (t table[V]) at(key string) V {
	for {
		if value, known := t.values.Get(key); known {
			return value
		}
		t.values.ContainsOrAdd(key, t.fresh())
	}
}

// Secrets paces the look-ups of links, invitations and logins. They are too long to guess, so this is for the cluster's sake.
type Secrets struct {
	sources table[*rate.Limiter]
	good    table[bool]
}

// NewSecrets allows each source 20 unknown ones a second.
func NewSecrets() *Secrets {
	return &Secrets{newTable(func() *rate.Limiter { return rate.NewLimiter(20, 100) }), newTable(func() bool { return true })}
}

// Try runs a look-up, in its turn unless the secret has been good.
func (s *Secrets) Try(ctx context.Context, source, secret string, lookUp func() error) error {
	if !s.good.values.Contains(secret) {
		patience, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		if s.sources.at(source).Wait(patience) != nil {
			return ErrTooMany
		}
	}
	err := lookUp()
	if err == nil {
		s.good.at(secret)
	} else {
		s.good.values.Remove(secret)
	}
	return err
}

// Passwords checks those of links. Only wrong ones count, but past a limit a right one is refused too, or the answer would still tell.
type Passwords struct {
	visitors table[*visitor]
	links    table[*guarded]
	isRight  func(*wire.Link, string) bool
}

// standing is how a source's last try at a link went.
type standing int

const (
	untried standing = iota
	wasWrong
	wasRight
)

// visitor is one source at one link, whose lock guards it.
type visitor struct {
	standing standing
	wrong    *rate.Limiter
}

type guarded struct {
	sync.Mutex
	wrong map[standing]*rate.Limiter // Apart, so that those who keep guessing shut out only each other.
	right [sha256.Size]byte          // Spares each range of a film the slow sum.
}

func perMinute(tries int) *rate.Limiter { return rate.NewLimiter(rate.Limit(tries)/60, tries) }

// NewPasswords allows 10 wrong tries a minute at each link from one source, and 30 from all who have not given its password.
func NewPasswords() *Passwords {
	return &Passwords{
		visitors: newTable(func() *visitor { return &visitor{wrong: perMinute(10)} }),
		links: newTable(func() *guarded {
			return &guarded{wrong: map[standing]*rate.Limiter{untried: perMinute(10), wasWrong: perMinute(20), wasRight: perMinute(10)}}
		}),
		isRight: weblink.IsPassword,
	}
}

// Check returns nil, ErrWrong or ErrTooMany.
func (p *Passwords) Check(source string, link *wire.Link, password string) error {
	g, v, quick := p.links.at(link.Secret), p.visitors.at(link.Secret+source), sha256.Sum256([]byte(string(link.PasswordSum)+password))
	g.Lock()
	defer g.Unlock()
	switch {
	case v.wrong.Tokens() < 1 || g.wrong[v.standing].Tokens() < 1:
		return ErrTooMany
	case quick == g.right || p.isRight(link, password):
		g.right, v.standing = quick, wasRight
		return nil
	}
	v.wrong.Allow()
	g.wrong[v.standing].Allow()
	v.standing = wasWrong
	return ErrWrong
}
