package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"vouch/internal/backup"
	"vouch/internal/decisions"
	"vouch/internal/identity"
	"vouch/internal/vault"
	"vouch/internal/vault/points"
	"vouch/internal/wire"
)

// vaultHome is a directory in a restored cluster's administrator's. It has the decisions of the
// newest restore points, and the key until the cluster is open.
const vaultHome = "vault"

// restoringPoint is what restoring keeps of a restore from a vault.
type restoringPoint struct {
	points.ID
	Rehearsal bool `json:"rehearsal"`
	Claimed   bool `json:"claimed"`
}

// PointRestore says how to begin a cluster from a vault.
type PointRestore struct {
	Key *vault.Key
	// AtNs is the latest time that the point may have.
	AtNs int64
	// A Rehearsal only reads the vault, which stays the living cluster's.
	Rehearsal bool
	TakeDisks bool
	Warn      func(string)
}

// InitPointRestore is InitRestore for a vault. It writes nothing there, and returns the point and where the later decisions are.
func InitPointRestore(ctx context.Context, dir string, plan Plan, how PointRestore, authority *identity.Authority) (_ backup.Source, home string, _ error) {
	v, err := vault.Open(how.Key)
	if err != nil {
		return nil, "", err
	}
	owner, err := lastOwner(ctx, v, authority)
	if err != nil {
		return nil, "", err
	}
	point, skipped, err := points.Find(ctx, v, how.AtNs)
	for _, name := range skipped {
		how.Warn(fmt.Sprintf("Passing over %s, which is damaged or was cut short.", name))
	}
	if err != nil {
		return nil, "", err
	}
	decided, err := newestDecisions(ctx, v, owner.Cluster)
	if err != nil {
		how.Warn(fmt.Sprintf("The latest decisions cannot all be read, so repeat them by hand before 'restore open': %v", err))
	}
	source := backup.FromVault(point, owner.Cluster)
	r := restoring{Point: &restoringPoint{ID: point.ID(), Rehearsal: how.Rehearsal}}
	home = filepath.Join(dir, AdminName, vaultHome)
	return source, home, r.init(ctx, dir, plan, source, authority, how.TakeDisks, owner.Restore, func() error {
		for _, server := range plan.Servers {
			if server.Role != identity.Block {
				continue
			} else if err := how.Key.Save(filepath.Join(dir, server.Name, vault.KeyFile)); err != nil {
				return err
			}
		}
		if err := how.Key.Save(filepath.Join(home, vault.KeyFile)); err != nil {
			return err
		}
		_, err := decisions.Copy{Home: home, Cluster: owner.Cluster}.Extend(func(request *wire.DecisionsRequest) (*wire.Decisions, error) {
			return &wire.Decisions{All: decided[request.After:], Last: uint64(len(decided))}, nil
		})
		return err
	})
}

// lastOwner does without its note if there are points, so that no one small object stands between a cluster and its restore.
// Nothing then shows whether the authority is that cluster's.
func lastOwner(ctx context.Context, v *vault.Vault, authority *identity.Authority) (vault.Owner, error) {
	owner, unread := v.Owner(ctx)
	if unread != nil && !errors.Is(unread, vault.ErrDamaged) && !errors.Is(unread, vault.ErrEmpty) {
		return owner, unread
	}
	ids, err := points.List(ctx, v)
	if err != nil || len(ids) == 0 {
		return owner, cmp.Or(unread, err)
	} else if owner.Restore = max(owner.Restore, ids[len(ids)-1].Owner); unread == nil {
		return owner, nil
	}
	probe, err := authority.Issue(identity.Admin, AdminName, time.Now())
	if err == nil {
		owner.Cluster = probe.Cluster()
	}
	return owner, err
}

// newestDecisions reads every owner's, since one that was restored from an earlier point may lack another's.
func newestDecisions(ctx context.Context, v *vault.Vault, cluster []byte) (all []*wire.Decision, _ error) {
	ids, err := points.List(ctx, v)
	if err != nil {
		return nil, err
	}
	for i, id := range ids {
		if i > 0 && ids[i-1].Owner == id.Owner {
			continue
		}
		store := points.Store{Vault: v, Owner: id.Owner}
		newest, _, err := store.At(ctx, math.MaxInt64)
		if err != nil {
			return all, err
		} else if newest == nil {
			continue
		}
		some, err := backup.Decisions(ctx, backup.FromVault(&points.Point{RestorePoint: newest, Store: store}, cluster))
		if all = append(all, some...); err != nil {
			return all, err
		}
	}
	return all, nil
}

// RestoresPoint reports whether a restore from a vault is under way.
func (a *Admin) RestoresPoint() bool {
	r, err := a.restoring()
	return err == nil && r.Point != nil
}

// ClaimPoint takes the vault over, unless this is a rehearsal. It returns the point and where the later decisions are.
func (a *Admin) ClaimPoint(ctx context.Context, place string) (_ backup.Source, home string, _ error) {
	r, err := a.restoring()
	if err != nil {
		return nil, "", err
	}
	home, founding := filepath.Join(a.Dir, vaultHome), &wire.ClusterMap{}
	key, err := vault.LoadKey(filepath.Join(home, vault.KeyFile))
	if err != nil {
		return nil, "", err
	} else if absolute, _ := filepath.Abs(place); strings.TrimRight(place, "/") != strings.TrimRight(key.Place, "/") && absolute != key.Place {
		return nil, "", fmt.Errorf("this cluster was set up for the vault at %s", key.Place)
	}
	v, err := vault.Open(key)
	if err != nil {
		return nil, "", err
	}
	point, err := points.Open(ctx, v, r.Point.ID)
	if err == nil {
		err = founding.UnmarshalVT(r.Founding)
	}
	self := vault.Owner{Cluster: a.Dialer.Credentials.Cluster(), Restore: founding.Restore.GetNumber()}
	if err == nil && !r.Point.Rehearsal && !r.Point.Claimed { // Once: a horizon that the old owner writes later deletes nothing.
		if err = point.Claim(ctx, self); err == nil {
			r.Point.Claimed = true
			err = r.save(a.Dir)
		}
	}
	return backup.FromVault(point, self.Cluster), home, err
}

func (a *Admin) forgetPoint() error {
	if err := os.Remove(filepath.Join(a.Dir, vaultHome, vault.KeyFile)); !os.IsNotExist(err) {
		return err
	}
	return nil
}
