// Package points keeps a cluster's metadata in the vault, as notes:
//
//	meta/OWNER/GROUP/TIME-RANDOM   Entries, or a ShardPoint
//	points/OWNER/COUNTDOWN         a RestorePoint. The newest is listed first
//	horizons/OWNER-TIME            no earlier point may be restored, nor any of an earlier owner
//
// Each is a message of points.proto, compressed with zstd.
//
// Before anything that an earlier point needs is deleted, its owner writes a horizon, and then checks that
// it is still the owner. A restore writes its owner, and then checks the horizons. One must see the other.
package points

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"vouch/internal/vault"
	"vouch/internal/wire"
)

// Kept is how far back a cluster can be restored.
const Kept = 7 * 24 * time.Hour

const (
	pointsDir, horizonsDir, metaDir = "points", "horizons", "meta"
	listPage                        = 1000
)

// ID names a restore point. They are ordered by owner, and then by time.
type ID struct {
	Owner  uint64 `json:"owner"`
	TimeNs int64  `json:"time_ns"`
}

func (id ID) before(other ID) bool {
	return id.Owner < other.Owner || id.Owner == other.Owner && id.TimeNs < other.TimeNs
}

// Time is when the point was made.
func (id ID) Time() time.Time { return time.Unix(0, id.TimeNs).UTC() }

// Name is the point's in the bucket.
func (id ID) Name() string {
	return fmt.Sprintf("%s/%019d", ownerDir(pointsDir, id.Owner), math.MaxInt64-id.TimeNs)
}

func (id ID) horizon() string {
	return fmt.Sprintf("%s-%019d", ownerDir(horizonsDir, id.Owner), id.TimeNs)
}

func ownerDir(dir string, owner uint64) string { return fmt.Sprintf("%s/%020d", dir, owner) }

func parsePoint(name string) (id ID, ok bool) {
	_, err := fmt.Sscanf(name, pointsDir+"/%d/%d", &id.Owner, &id.TimeNs)
	id.TimeNs = math.MaxInt64 - id.TimeNs
	return id, err == nil && id.TimeNs >= 0 && id.Name() == name
}

func parseHorizon(name string) (id ID, ok bool) {
	_, err := fmt.Sscanf(name, horizonsDir+"/%d-%d", &id.Owner, &id.TimeNs)
	return id, err == nil && id.TimeNs >= 0 && id.horizon() == name
}

// The options are constant, so the constructors cannot fail.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(256<<20))
		return d
	})
)

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVTUnsafe([]byte) error
}

// Store is one owner's notes.
type Store struct {
	Vault *vault.Vault
	Owner uint64
}

func (s Store) put(ctx context.Context, name string, m message) error {
	encoded, _ := m.MarshalVT() // It cannot fail.
	return s.Vault.PutNote(ctx, name, encoder().EncodeAll(encoded, nil))
}

func (s Store) get(ctx context.Context, name string, into message) error {
	packed, err := s.Vault.Note(ctx, name)
	if err != nil {
		return err
	}
	return decode(name, packed, into)
}

func decode(name string, packed []byte, into message) error {
	encoded, err := decoder().DecodeAll(packed, nil)
	if err == nil {
		err = into.UnmarshalVTUnsafe(encoded)
	}
	if e, is := into.(*wire.Entries); is && err == nil && (len(e.Values) != len(e.Keys) || len(e.Absent) != len(e.Keys)) {
		err = errors.New("its keys and values do not pair")
	}
	if err != nil {
		return fmt.Errorf("%s: %w: %w", name, vault.ErrDamaged, err)
	}
	return nil
}

func (s Store) groupDir(group uint32) string {
	return fmt.Sprint(ownerDir(metaDir, s.Owner), "/", group)
}

func timeName(timeNs int64) string { return fmt.Sprintf("%019d", timeNs) }

// add stores one of a group's notes under a new name, which it returns without its directory.
func (s Store) add(ctx context.Context, group uint32, timeNs int64, m message) (string, error) {
	name := timeName(timeNs) + "-" + rand.Text()[:12]
	return name, s.put(ctx, s.groupDir(group)+"/"+name, m)
}

// AddShardPoint returns its name.
func (s Store) AddShardPoint(ctx context.Context, shard uint32, timeNs int64, p *wire.ShardPoint) (string, error) {
	return s.add(ctx, shard, timeNs, p)
}

// ShardPoint reads one.
func (s Store) ShardPoint(ctx context.Context, shard uint32, ref *wire.PointRef) (*wire.ShardPoint, error) {
	p := &wire.ShardPoint{}
	return p, s.get(ctx, s.groupDir(shard)+"/"+ref.Name, p)
}

// Publish stores a restore point, all of whose parts are there.
func (s Store) Publish(ctx context.Context, p *wire.RestorePoint) error {
	return s.put(ctx, ID{s.Owner, p.TimeNs}.Name(), p)
}

// At returns the newest restore point that is no later than a time, or nil. It steps over those that
// are damaged, or were cut short, and names them.
func (s Store) At(ctx context.Context, timeNs int64) (_ *wire.RestorePoint, skipped []string, _ error) {
	const atOnce = 4
	after := ""
	if timeNs < math.MaxInt64 {
		after = ID{s.Owner, max(timeNs, 0) + 1}.Name()
	}
	for {
		listed, err := s.Vault.Bucket.List(ctx, ownerDir(pointsDir, s.Owner), after, atOnce)
		for _, o := range listed {
			after = o.Name
			if _, ok := parsePoint(o.Name); !ok {
				continue
			}
			p := &wire.RestorePoint{}
			if err := s.get(ctx, o.Name, p); !errors.Is(err, vault.ErrDamaged) {
				return p, skipped, err
			}
			skipped = append(skipped, o.Name)
		}
		if len(listed) < atOnce {
			return nil, skipped, err
		}
	}
}

func each(ctx context.Context, v *vault.Vault, dir string, visit func(name string)) error {
	for after := ""; ; {
		listed, err := v.Bucket.List(ctx, dir, after, listPage)
		for _, o := range listed {
			after = o.Name
			visit(o.Name)
		}
		if len(listed) < listPage {
			return err
		}
	}
}

// horizon returns the earliest point that may be restored, or the zero ID.
func horizon(ctx context.Context, v *vault.Vault) (last ID, _ error) {
	err := each(ctx, v, horizonsDir, func(name string) {
		if id, ok := parseHorizon(name); ok {
			last = id
		}
	})
	return last, err
}

// List returns the points that may be restored, by owner, and each owner's newest first.
func List(ctx context.Context, v *vault.Vault) (ids []ID, _ error) {
	earliest, err := horizon(ctx, v)
	if err != nil {
		return nil, err
	}
	err = each(ctx, v, pointsDir, func(name string) {
		if id, ok := parsePoint(name); ok && !id.before(earliest) {
			ids = append(ids, id)
		}
	})
	return ids, err
}

// Oldest returns the time of the earliest that may be restored, or zero.
func Oldest(ctx context.Context, v *vault.Vault) (int64, error) {
	ids, err := List(ctx, v)
	if len(ids) == 0 {
		return 0, err
	}
	return slices.MinFunc(ids, func(a, b ID) int { return cmp.Compare(a.TimeNs, b.TimeNs) }).TimeNs, err
}
