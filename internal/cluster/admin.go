package cluster

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/blocks/layers"
	"vouch/internal/collect"
	"vouch/internal/config"
	"vouch/internal/health/survey"
	"vouch/internal/identity"
	"vouch/internal/meta/metaclient"
	"vouch/internal/node"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	adminFile    = "admin.toml"
	adminVersion = 1
)

type adminSettings struct {
	Version int      `toml:"version"`
	Meta    []string `toml:"meta" comment:"Metadata servers to learn the cluster from. One that answers is enough."`
}

func saveSeeds(dir string, seeds []string) error {
	return config.Save(filepath.Join(dir, adminFile), adminSettings{adminVersion, seeds})
}

// refreshSeeds saves the metadata servers of the newest known map, or all would go stale as servers are replaced.
func (a *Admin) refreshSeeds() error {
	var saved adminSettings
	current := a.Meta.Map().Addresses(identity.Meta)
	if err := config.Load(filepath.Join(a.Dir, adminFile), &saved); err != nil || len(current) == 0 || slices.Equal(saved.Meta, current) {
		return err
	}
	return saveSeeds(a.Dir, current)
}

// Admin is an administrator's access to a running cluster. Calls retry until
// their context ends.
type Admin struct {
	Dir    string
	Dialer rpc.Dialer
	Meta   *metaclient.Client
	Blocks *layers.Client
	Survey *survey.Surveyor
	// Warn hears of trouble that fails no command. It logs, unless it is replaced before use.
	Warn func(string)

	unkept chan struct{} // Set if decisions are kept in batches.
}

// OpenAdmin reads an administrator's directory. It dials when first needed.
//
// A metadata server's directory will do for the few things that it takes to get an administrator back.
func OpenAdmin(dir string) (*Admin, error) {
	credentials, err := identity.LoadCredentials(dir)
	if err == nil && credentials.Peer().Role == identity.Meta {
		server, err := node.LoadSettings(filepath.Join(dir, node.SettingsFile))
		if err != nil {
			return nil, err
		}
		return newAdmin(dir, credentials, server.Meta), nil
	}
	settings := adminSettings{Version: adminVersion}
	if err := config.Load(filepath.Join(dir, adminFile), &settings); err != nil {
		return nil, fmt.Errorf("not an administrator's directory: %w", err)
	}
	if settings.Version != adminVersion {
		return nil, fmt.Errorf("%s: version %d is not one that this build reads", adminFile, settings.Version)
	}
	if err != nil {
		return nil, err
	}
	return newAdmin(dir, credentials, settings.Meta), nil
}

func newAdmin(dir string, credentials *identity.Credentials, seeds []string) *Admin {
	a := &Admin{Dialer: rpc.Dialer{Credentials: credentials}, Dir: dir, Warn: func(line string) { slog.Warn(line) }}
	a.Meta = metaclient.New(metaclient.Config{Seeds: seeds, Dialer: a.Dialer})
	a.Blocks = layers.New(blockclient.New(blockclient.Config{Dialer: a.Dialer, Map: a.Meta.Map}), a.Meta)
	a.Survey = survey.New(a.Meta, a.Dialer)
	return a
}

// Close ends the connections.
func (a *Admin) Close() {
	a.Survey.Close()
	a.Blocks.Close()
	a.Meta.Close()
}

// Change applies one edit, whole or not at all.
func (a *Admin) Change(ctx context.Context, change *wire.Change) error {
	a.HandBack(ctx)
	if err := a.checkPeopleKnown(ctx, change); err != nil {
		return err
	}
	_, err := a.Meta.Change(ctx, change)
	if err == nil && len(change.PutServers)+len(change.RemoveServers) == 0 { // No server outlasts a restore.
		a.keepDecisions(ctx)
	}
	return err
}

// AddDevices registers devices and returns a one-time token for each. The name of
// a revoked device starts afresh. So does one that has not enrolled, unless no folder is named.
func (a *Admin) AddDevices(ctx context.Context, names []string, valid time.Duration, memberships []*wire.Membership) ([]string, error) {
	return a.Invite(ctx, &wire.Change{Memberships: memberships}, "", names, valid)
}

// Invite makes a change that also adds devices, which are a user's unless that is empty. It returns their tokens.
func (a *Admin) Invite(ctx context.Context, change *wire.Change, user string, names []string, valid time.Duration) ([]string, error) {
	gateways, err := a.gatewaysToEnrol(ctx)
	if err != nil {
		return nil, err
	}
	if change.Keep == wire.Change_NOBODY && len(change.Memberships) == 0 && user == "" {
		change.Keep = wire.Change_INVITED
	}
	keys := make([]ed25519.PrivateKey, len(names))
	named := map[string]bool{}
	for i, name := range names {
		if err := identity.CheckName(name); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "%v", err)
		} else if named[name] {
			return nil, fmt.Errorf("the device %s is named twice", name)
		}
		named[name] = true
		keys[i] = identity.NewKey()
		change.AddDevices = append(change.AddDevices, &wire.Device{Name: name, User: user, TokenKey: identity.PublicKey(keys[i]), Maker: personIn(ctx)})
	}
	if change.Keep != wire.Change_ALL && change.Keep != wire.Change_RETURNING { // First, since a name that is no longer revoked could not be told from any other.
		if err := a.forgetRevoked(ctx, names); err != nil {
			return nil, fmt.Errorf("no device was added, since the stops and locks of a name that is used again cannot be erased: %w", err)
		}
	}
	if err := a.Change(ctx, change); err != nil {
		return nil, err
	}
	tokens, err := a.signTokens(ctx, identity.Token{Gateways: gateways}, names, keys, valid)
	if err != nil {
		return nil, fmt.Errorf("the devices are registered but have no tokens, so repeat the command: %w", err)
	}
	return tokens, nil
}

func (a *Admin) gatewaysToEnrol(ctx context.Context) ([]string, error) {
	m, err := a.Meta.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	gateways := m.Addresses(identity.Gateway)
	if len(gateways) == 0 {
		return nil, errors.New("the cluster has no gateway for a device to enrol through")
	}
	return gateways, nil
}

// signTokens completes a token for each name and key, which the cluster lists.
func (a *Admin) signTokens(ctx context.Context, token identity.Token, names []string, keys []ed25519.PrivateKey, valid time.Duration) ([]string, error) {
	request := &wire.SignRequest{TokenLifeNs: int64(valid)}
	for i, name := range names {
		request.Subjects = append(request.Subjects, &wire.Subject{Role: string(identity.Enrolling), Name: name, PublicKey: identity.PublicKey(keys[i])})
	}
	certificates, err := a.sign(ctx, request)
	if err != nil {
		return nil, err
	}
	tokens := make([]string, len(names))
	for i, certificate := range certificates {
		if token.Credentials, err = a.Dialer.Credentials.Join(keys[i], certificate); err == nil {
			tokens[i], err = token.Encode()
		}
		if err != nil {
			return nil, err
		}
	}
	return tokens, nil
}

// forgetRevoked erases what the shards keep under those of some names whose devices are revoked.
func (a *Admin) forgetRevoked(ctx context.Context, names []string) error {
	revoked, err := a.revokedAmong(ctx, names)
	if err != nil || len(revoked) == 0 {
		return err
	}
	if err := a.forgetBrakes(ctx, revoked); err != nil {
		return err
	}
	return a.endLocks(ctx, revoked)
}

// Collector collects and checks blocks as this administrator.
func (a *Admin) Collector() collect.Collector {
	return collect.Collector{Meta: a.Meta, Blocks: a.Blocks, Cache: a.collectCache, SideBySide: true}
}

func (a *Admin) collectCache(ctx context.Context, cache *wire.Server, request *wire.CacheCollection) error {
	client := a.Dialer.To(cache.Name).Client(cache.Address, identity.Cache, nil)
	defer client.Close()
	_, err := wire.CacheCollect.Do(ctx, client, request)
	return err
}
