package backup

import (
	"context"
	"fmt"
	"iter"
	"time"

	"vouch/internal/meta/control"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/pages"
	"vouch/internal/wire"
)

// Source is one backup or restore point.
type Source interface {
	About() About
	// Scan lends use a group's entries in [lower, upper), and what says afterwards whether they were all read.
	Scan(ctx context.Context, group uint32, lower, upper []byte, use func(entries iter.Seq[pages.Entry], failure func() error) error) error
	// Finish follows the loading of the metadata, and counts what the source lacks. It may be repeated.
	Finish(ctx context.Context, cluster Cluster, progress *Progress) (lacking uint64, _ error)
}

// About describes a Source.
type About struct {
	Name      string // For people.
	Cluster   []byte
	Began     time.Time // It has everything that was acknowledged by then.
	Hash      wire.Hash
	Groups    int
	FromVault bool
}

// Source returns one of the archive's backups.
func (a *Archive) Source(m *Manifest) Source { return archived{a, m} }

type archived struct {
	*Archive
	m *Manifest
}

func (a archived) About() About {
	return About{Name: fmt.Sprintf("backup %d in %s", a.m.Number, a.dir), Cluster: a.m.Cluster, Began: a.m.Began, Hash: a.m.Hash, Groups: len(a.m.Groups)}
}

func (a archived) Scan(ctx context.Context, group uint32, lower, upper []byte, use func(iter.Seq[pages.Entry], func() error) error) error {
	return a.withStore(ctx, group, func(s store) error {
		r := &reader{store: s}
		return use(r.scan(a.m.Groups[group], lower, upper), func() error { return r.err })
	})
}

func eachValue(ctx context.Context, source Source, lower, upper []byte, visit func([]byte) error) error {
	return source.Scan(ctx, wire.ControlGroup, lower, upper, func(entries iter.Seq[pages.Entry], failure func() error) error {
		for e := range entries {
			if err := visit(e.Value); err != nil {
				return err
			}
		}
		return failure()
	})
}

// Map returns the cluster's map as a source has it.
func Map(ctx context.Context, source Source) (*wire.ClusterMap, error) {
	clusterMap := &wire.ClusterMap{}
	return clusterMap, eachValue(ctx, source, control.MapKey(), kv.After(control.MapKey()), clusterMap.UnmarshalVT)
}

// Decisions returns those that a source's cluster had logged, as far as they can be read.
func Decisions(ctx context.Context, source Source) (all []*wire.Decision, _ error) {
	lower, upper := control.DecisionKeys()
	err := eachValue(ctx, source, lower, upper, func(value []byte) error {
		all = append(all, &wire.Decision{})
		return all[len(all)-1].UnmarshalVT(value)
	})
	return all, err
}
