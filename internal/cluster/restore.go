package cluster

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"vouch/internal/backup"
	"vouch/internal/disk"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A restore founds a new cluster under the old authority, which devices trust. Its servers and its one
// administrator have new keys, so all of the old ones count as removed. It has no gateway, and so no
// device, until it has been loaded and the decisions that the backup missed have been repeated.

const (
	restoreFile   = "restore.json"
	restoreFormat = 1
)

// restoring is kept in the administrator's directory until the cluster is open.
type restoring struct {
	Format   int             `json:"format"`
	Backup   int             `json:"backup"`
	Began    time.Time       `json:"began"`    // The backup's.
	Founding []byte          `json:"founding"` // A wire.ClusterMap.
	Gateways []ServerPlan    `json:"gateways"`
	Loaded   bool            `json:"loaded"`
	Point    *restoringPoint `json:"point,omitempty"` // In place of Backup.
}

func (r restoring) save(dir string) error {
	text, _ := json.Marshal(r) // Cannot fail: plain fields only.
	return disk.WritePrivateFile(filepath.Join(dir, restoreFile), text)
}

func (a *Admin) restoring() (r restoring, _ error) {
	path := filepath.Join(a.Dir, restoreFile)
	text, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return r, fmt.Errorf("no restore is under way in %s. A backup is loaded only into a new cluster: see 'vouch admin restore --help'", a.Dir)
	case err != nil:
		return r, err
	case json.Unmarshal(text, &r) != nil || r.Format != restoreFormat:
		return r, fmt.Errorf("%s is not a file that this build reads", path)
	}
	return r, nil
}

// InitRestore is Create for a cluster that is to begin from a backup. With takeDisks, its block servers may take over those of the lost one.
func InitRestore(ctx context.Context, dir string, plan Plan, archive *backup.Archive, m *backup.Manifest, authority *identity.Authority, takeDisks bool) error {
	return restoring{Backup: m.Number}.init(ctx, dir, plan, archive.Source(m), authority, takeDisks, 0, func() error { return nil })
}

// init numbers the restore above an earlier one, and calls add once the directories are there.
func (r restoring) init(ctx context.Context, dir string, plan Plan, source backup.Source, authority *identity.Authority, takeDisks bool, above uint64, add func() error) error {
	m := source.About()
	lost, err := backup.Map(ctx, source)
	if err != nil {
		return err
	}
	if shards := m.Groups - 1; plan.Shards != 0 && plan.Shards != shards {
		return fmt.Errorf("the plan has %d shards and the backup has %d: leave shards out", plan.Shards, shards)
	}
	if err := checkAuthority(m, lost, authority); err != nil {
		return err
	}
	r.Format, r.Began = restoreFormat, m.Began
	if _, err := plan.founding(dir); err != nil {
		return err
	}
	plan.Shards, plan.Servers = m.Groups-1, slices.DeleteFunc(slices.Clone(plan.Servers), func(s ServerPlan) bool {
		if s.Role == identity.Gateway {
			r.Gateways = append(r.Gateways, s)
		}
		return s.Role == identity.Gateway
	})
	if len(r.Gateways) == 0 {
		return errors.New("the plan has no gateway")
	}
	founding, err := plan.founding(dir)
	if err != nil {
		return err
	}
	lost.Version = max(lost.Version, above)
	founding.Restore = backup.NewRestore(m, lost, time.Now())
	founding.Version, founding.Restore.EmptyDisks = founding.Restore.Number, !takeDisks
	if err := plan.write(dir, founding, authority); err != nil {
		return err
	} else if err := add(); err != nil {
		return err
	}
	r.Founding, _ = founding.MarshalVT() // It cannot fail.
	return r.save(filepath.Join(dir, AdminName))
}

// checkAuthority takes the key that signed at the time of the backup, or a later one.
func checkAuthority(m backup.About, lost *wire.ClusterMap, authority *identity.Authority) error {
	probe, err := authority.Issue(identity.Admin, AdminName, time.Now())
	if err != nil {
		return err
	} else if !bytes.Equal(m.Cluster, probe.Cluster()) {
		return fmt.Errorf("that %s is the wrong one: the backup is of another cluster", identity.AuthorityFile)
	} else if then := len(lost.Trust.GetAuthorities()); authority.Number() < then {
		return fmt.Errorf("that is the key of authority %d, and devices have moved on to authority %d: use a copy made since that rotation", authority.Number(), then)
	}
	return nil
}

// RestoredBackup returns the one that this cluster was set up for.
func (a *Admin) RestoredBackup(archive *backup.Archive) (backup.Source, error) {
	r, err := a.restoring()
	if err != nil {
		return nil, err
	}
	m, err := archive.Manifest(r.Backup)
	return archive.Source(m), err
}

// LoadRestore fills the cluster, calls repeat for what was decided since, and counts the blocks that the backup lacks. It may be repeated.
func (a *Admin) LoadRestore(ctx context.Context, source backup.Source, progress *backup.Progress, tell func(string), repeat func() error) (lacking uint64, _ error) {
	r, err := a.restoring()
	if err != nil {
		return 0, err
	}
	founding := &wire.ClusterMap{}
	if err := founding.UnmarshalVT(r.Founding); err != nil {
		return 0, err
	}
	if lacking, err = backup.Load(ctx, source, a.Servers(), founding, progress); err == nil {
		err = a.putBackStraddlers(ctx, r.Began.UnixNano(), tell)
	}
	if err == nil {
		err = repeat()
	}
	r.Loaded = err == nil || errors.Is(err, errOnlyUnread) || r.Loaded && errors.Is(err, errActed) // An earlier load says nothing of servers that have been emptied since.
	return lacking, errors.Join(err, r.save(a.Dir))
}

// CheckRestoreLoaded needs no server.
func (a *Admin) CheckRestoreLoaded() (backedUp time.Time, _ error) {
	r, err := a.restoring()
	if err == nil && !r.Loaded {
		err = errors.New("'vouch admin restore load' has not finished: run it again")
	}
	return r.Began, err
}

// isAdded reports whether a server is on the map, and home has the identity that it lists.
func (a *Admin) isAdded(ctx context.Context, name, home string) bool {
	server, absent := a.server(ctx, name)
	credentials, lacking := identity.LoadCredentials(home)
	return absent == nil && lacking == nil && bytes.Equal(server.PublicKey, credentials.Peer().Key)
}

// OpenRestore revokes devices, and then writes each gateway's directory in dir. It may be repeated until it succeeds.
func (a *Admin) OpenRestore(ctx context.Context, dir string, revoked []string) (gateways []string, _ error) {
	if _, err := a.CheckRestoreLoaded(); err != nil {
		return nil, err
	}
	r, err := a.restoring()
	if err == nil && len(revoked) > 0 {
		if err = a.Change(ctx, &wire.Change{RevokeDevices: revoked}); rpc.CodeOf(err) == rpc.NotFound {
			err = fmt.Errorf("%w. If it was added after the backup it is refused anyway, so leave it out", err)
		}
	}
	if err != nil {
		return nil, err
	}
	for _, gateway := range r.Gateways {
		if home := filepath.Join(dir, gateway.Name); !a.isAdded(ctx, gateway.Name, home) {
			if err := a.AddServer(ctx, gateway, home); err != nil {
				return nil, err
			}
		}
		gateways = append(gateways, gateway.Name)
	}
	from := fmt.Sprint("backup ", r.Backup)
	if r.Point != nil {
		from = "the vault's point"
	}
	if err := a.Meta.Note(ctx, fmt.Sprintf("open the cluster, restored from %s of %s", from, r.Began.Format(time.RFC3339))); err != nil {
		return nil, err
	} else if err := a.forgetPoint(); err != nil {
		return nil, err
	}
	return gateways, os.Remove(filepath.Join(a.Dir, restoreFile))
}
