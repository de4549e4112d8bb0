package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/clock"
	"vouch/internal/health"
	"vouch/internal/identity"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/keeper"
	"vouch/internal/vault/points"
	"vouch/internal/wire"
)

// ErrNoVault means that no shard has one.
var ErrNoVault = errors.New("the cluster has no vault: see 'vouch admin vault init --help'")

// InitVault has the cluster keep its blocks at an address, under the key in keyPath. It makes that
// key if there is none, and writes the address into it. It may be repeated.
func (a *Admin) InitVault(ctx context.Context, at bucket.Address, keyPath string) error {
	key, err := vault.LoadKey(keyPath)
	if errors.Is(err, fs.ErrNotExist) {
		key, err = vault.NewKey(at), nil
	}
	if err != nil {
		return err
	}
	key.Address = at
	v, err := vault.Open(key)
	if err != nil {
		return err
	}
	shards, err := a.Meta.VaultStates(ctx)
	if err != nil {
		return needsUpgrade(err)
	}
	for _, shard := range shards {
		if s := shard.State; s.Attached() && !bytes.Equal(s.Vault, v.ID()) {
			return fmt.Errorf("the cluster has a vault at %s, and %s is not its key. Give that key, or first run 'vouch admin vault off'", s.Place, keyPath)
		}
	}
	if err := checkNewest(v, keyPath, shards); err != nil {
		return err
	} else if !bucket.IsS3(at.Place) {
		if within, err := filepath.Abs(keyPath); err == nil && strings.HasPrefix(within, at.Place+"/") {
			return errors.New("the key must be kept outside the vault")
		} else if err := os.MkdirAll(at.Place, 0o700); err != nil {
			return err
		}
	}
	if err := bucket.Try(ctx, v.Bucket); err != nil {
		return fmt.Errorf("%s cannot be a vault: %w", at.Place, err)
	}
	self := vault.Owner{Cluster: a.Dialer.Credentials.Cluster(), Restore: a.Meta.Map().GetRestore().GetNumber()}
	if err = v.Check(ctx, self); err != nil && hasLostNote(ctx, v, self) {
		err = errLostNote
	}
	if errors.Is(err, vault.ErrKey) {
		return fmt.Errorf("there is a vault at %s already, and %s is not its key", at.Place, keyPath)
	} else if err != nil && !errors.Is(err, vault.ErrEmpty) && !errors.Is(err, errLostNote) {
		return err
	}
	unclaimed := err != nil
	if unclaimed {
		if err := checkPoints(ctx, v, shards); err != nil {
			return err
		}
	}
	if errors.Is(err, vault.ErrEmpty) && slices.ContainsFunc(shards, hasVault) { // Their locations and points would pass for that place's.
		return fmt.Errorf("%w, and the present one may have the only copy of some files. Copy its objects there first, or begin anew with 'vouch admin vault off'", err)
	}
	if err := key.Save(keyPath); err != nil { // Before anything is sealed with it.
		return err
	}
	if unclaimed {
		if err := v.Claim(ctx, self); err != nil {
			return err
		}
	}
	return a.audited(ctx, fmt.Sprintf("keep a vault at %q", at.Place), func() (string, error) {
		if _, err := a.tellVault(ctx, &wire.VaultCommand{Vault: v.ID(), Attach: &v.Place}); err != nil || unclaimed && !shards[0].State.Attached() {
			return "", err
		}
		_, err := a.tellVault(ctx, &wire.VaultCommand{Vault: v.ID(), Audit: &wire.VaultAudit{}}) // It may lack objects, or have some that the shards have forgotten.
		return "", err
	})
}

var errLostNote = errors.New("the owner's note is damaged or missing")

// hasLostNote reports a vault that this cluster has claimed, and no later one. A rehearsal has written no note, and no point.
func hasLostNote(ctx context.Context, v *vault.Vault, self vault.Owner) bool {
	highest, err := v.Owner(ctx)
	if highest.Restore == self.Restore && !errors.Is(err, vault.ErrEmpty) {
		return errors.Is(err, vault.ErrDamaged)
	} else if highest.Restore > self.Restore {
		return false
	}
	own, _, err := points.Store{Vault: v, Owner: self.Restore}.At(ctx, math.MaxInt64)
	return err == nil && own != nil
}

// checkPoints lets them stand in for the owner's note. A cluster that claimed another's vault would delete its objects as strays.
func checkPoints(ctx context.Context, v *vault.Vault, shards []*wire.VaultPage) error {
	switch _, _, err := points.Find(ctx, v, math.MaxInt64); {
	case errors.Is(err, points.ErrNone):
		return nil
	case errors.Is(err, vault.ErrKey), err == nil && !slices.ContainsFunc(shards, hasVault):
		return fmt.Errorf("%s has the restore points of a vault that this cluster does not use: choose another place", v.Place)
	default:
		return err
	}
}

func hasVault(shard *wire.VaultPage) bool { return shard.State.Attached() }

// checkNewest keeps a key that lacks a secret from being copied over the servers', which may be the last to have it.
func checkNewest(v *vault.Vault, keyPath string, shards []*wire.VaultPage) error {
	for _, shard := range shards {
		if salt := shard.State.GetTerm().GetSalt(); len(salt) > 0 && !v.Opens(salt) {
			return fmt.Errorf("%s is from before a rotation, and cannot open the newer objects. Use the %s of a block server", keyPath, vault.KeyFile)
		}
	}
	return nil
}

func needsUpgrade(err error) error {
	if rpc.CodeOf(err) == rpc.Invalid {
		return fmt.Errorf("a vault needs every metadata server upgraded: %w", err)
	}
	return err
}

// ErrOnlyCopy refuses to forget a vault.
var ErrOnlyCopy = errors.New("the vault may have the only copy of some files")

func onlyCopy(advice string) error {
	return fmt.Errorf("%w. %s. If they are gone for good, --abandon gives them up", ErrOnlyCopy, advice)
}

var errCold = onlyCopy("Run 'vouch admin vault set --local-for forever', and wait until 'vouch admin vault status' says that all are back")

// canDoWithoutVault asks the block servers too. The shards know neither of lost disks, nor what they let go before a rollback.
func (a *Admin) canDoWithoutVault(ctx context.Context, shards []*wire.VaultPage) error {
	if !slices.ContainsFunc(shards, hasVault) {
		return nil
	} else if slices.ContainsFunc(shards, func(p *wire.VaultPage) bool { return p.State.GetColdObjects() > 0 }) {
		return errCold
	}
	switch unheld, away, err := a.Collector().Unheld(ctx); {
	case err != nil || unheld == 0:
		return err
	case len(away) > 0:
		return onlyCopy(fmt.Sprintf("%d blocks lack two copies on the servers that answer. Start %s", unheld, strings.Join(away, ", ")))
	default:
		return onlyCopy(fmt.Sprintf("%d blocks lack two copies on the servers. 'vouch admin fsck --repair' brings them back", unheld))
	}
}

// EndVault has the cluster forget its vault, whose objects stay. Only with abandon set may it have the only copy of a block.
func (a *Admin) EndVault(ctx context.Context, abandon bool) error {
	shards, _, err := a.vaultShards(ctx)
	if err != nil && !errors.Is(err, ErrNoVault) {
		return err
	}
	what := "stop keeping a vault"
	if abandon {
		what += ", and give up what only it has"
	} else if err := a.canDoWithoutVault(ctx, shards); err != nil {
		return err
	}
	return a.audited(ctx, what, func() (string, error) {
		states, err := a.tellVault(ctx, &wire.VaultCommand{Attach: new(""), Abandon: abandon})
		if err == nil && slices.ContainsFunc(states, (*wire.VaultState).Attached) {
			err = errCold
		}
		return "", err
	})
}

// SetLocalFor has the servers keep blocks that the vault has for only so long. Zero is for ever, and brings them all back.
func (a *Admin) SetLocalFor(ctx context.Context, localFor time.Duration) error {
	shards, state, err := a.vaultShards(ctx)
	if err != nil {
		return err
	}
	what := "keep every block on the servers"
	if localFor != 0 {
		what = fmt.Sprintf("keep blocks on the servers for %v, since the vault outlasts a site", localFor)
		if problems := keeperTrouble(shards, a.Survey.BlockServers(ctx)); len(problems) > 0 {
			return fmt.Errorf("every block server must first be running, and able to read the vault: %s", strings.Join(problems, ". "))
		}
	}
	return a.audited(ctx, what, func() (string, error) {
		_, err := a.tellVault(ctx, &wire.VaultCommand{Vault: state.Vault, LocalForNs: new(int64(localFor))})
		return "", err
	})
}

// keeperTrouble is empty once the policy is on, so that it can be changed when the servers are full or some are away.
func keeperTrouble(shards []*wire.VaultPage, answers []health.Answer) []string {
	v := health.SumVault(shards, answers)
	if v.LocalForS != 0 {
		return nil
	}
	for _, answer := range answers {
		if answer.Server.Role == string(identity.Block) && answer.Block == nil {
			v.Problems = append(v.Problems, answer.Server.Name+" does not answer")
		}
	}
	return v.Problems
}

// AuditVault has the keepers find the missing objects, if the vault stands in for any block.
func (a *Admin) AuditVault(ctx context.Context) error {
	shards, _, _ := a.vaultShards(ctx) // The check that follows fails likewise.
	if !slices.ContainsFunc(shards, func(p *wire.VaultPage) bool { return p.State.LocalFor() != 0 && p.State.ColdObjects > 0 }) {
		return nil
	}
	return a.auditVault(ctx, false)
}

func (a *Admin) auditVault(ctx context.Context, readAll bool) error {
	return a.askVault(ctx, &wire.VaultCommand{Audit: &wire.VaultAudit{ReadAll: readAll}}, func(asked, now *wire.VaultState) bool {
		return now.Audits >= asked.NextAudit.GetNumber()
	})
}

// tellVault gives every shard a command, and returns the states that followed.
func (a *Admin) tellVault(ctx context.Context, command *wire.VaultCommand) ([]*wire.VaultState, error) {
	m, err := a.Meta.FetchMap(ctx)
	if err != nil {
		return nil, err
	}
	shards := metaclient.Shards(m)
	states := make([]*wire.VaultState, len(shards))
	var calls errgroup.Group
	for i, shard := range shards {
		calls.Go(func() (err error) {
			own := command.CloneVT()
			own.Shard = shard
			states[i], err = a.Meta.ChangeVault(ctx, own)
			return err
		})
	}
	return states, needsUpgrade(calls.Wait())
}

// vaultShards returns each shard's state, and one that has the vault.
func (a *Admin) vaultShards(ctx context.Context) ([]*wire.VaultPage, *wire.VaultState, error) {
	shards, err := a.Meta.VaultStates(ctx)
	if err != nil && rpc.CodeOf(err) != rpc.Invalid { // A server that lacks the call has none.
		return nil, nil, err
	}
	if at := slices.IndexFunc(shards, hasVault); at >= 0 {
		return shards, shards[at].State, nil
	}
	return nil, nil, ErrNoVault
}

// VaultStatus asks the shards and the block servers.
func (a *Admin) VaultStatus(ctx context.Context) (*health.Vault, error) {
	shards, _, err := a.vaultShards(ctx)
	if err != nil {
		return nil, err
	}
	return health.SumVault(shards, a.Survey.BlockServers(ctx)), nil
}

// VaultPlace is empty if there is no vault.
func (a *Admin) VaultPlace(ctx context.Context) (string, error) {
	_, state, err := a.vaultShards(ctx)
	if errors.Is(err, ErrNoVault) {
		err = nil
	}
	return state.GetPlace(), err
}

// RotateVaultKey adds a secret to the key in keyPath, if that is the cluster's.
func (a *Admin) RotateVaultKey(ctx context.Context, keyPath string) error {
	key, err := vault.LoadKey(keyPath)
	if err != nil {
		return err
	}
	v, err := vault.Open(key)
	if err != nil {
		return err
	}
	if shards, state, err := a.vaultShards(ctx); err != nil {
		return err
	} else if !bytes.Equal(state.Vault, v.ID()) {
		return fmt.Errorf("%s is not the key of the vault at %s", keyPath, state.Place)
	} else if err := checkNewest(v, keyPath, shards); err != nil {
		return err
	}
	return a.audited(ctx, "rotate the vault's key", func() (string, error) {
		key.Rotate()
		return "", key.Save(keyPath)
	})
}

// vaultPatience outlasts a keeper's death and its replacement, and the slowest page.
const vaultPatience = 5 * time.Minute

// FlushVault returns once the vault has a restore point with all that was acknowledged before the call.
func (a *Admin) FlushVault(ctx context.Context) (*wire.VaultPoints, error) {
	if err := a.askVault(ctx, &wire.VaultCommand{Hurry: true}, func(asked, now *wire.VaultState) bool {
		return now.Passed >= asked.Hurried && now.Walk == nil && now.Point != nil && now.Point.Changes >= asked.Changes
	}); err != nil {
		return nil, err
	}
	return a.askChief(ctx, &wire.VaultPoints{}, func(asked, now *wire.VaultPoints) bool { return now.GetAnswered() >= asked.GetAsked() })
}

func (a *Admin) askChief(ctx context.Context, asks *wire.VaultPoints, done func(asked, now *wire.VaultPoints) bool) (last *wire.VaultPoints, _ error) {
	_, state, err := a.vaultShards(ctx)
	if err != nil {
		return nil, err
	}
	asked, err := a.Meta.ChangeVault(ctx, &wire.VaultCommand{Shard: keeper.Chief, Vault: state.Vault, AskPoints: asks})
	if err != nil {
		return nil, err
	} else if asked.GetPoints() == nil {
		return nil, errors.New("the vault is not ready: finish 'vouch admin vault init' or 'vouch admin restore load'")
	}
	err = a.awaitVault(ctx, func(i int, now *wire.VaultState) bool {
		if i+1 == keeper.Chief {
			last = now.Points
		}
		return i+1 != keeper.Chief || done(asked.Points, now.Points)
	})
	return last, err
}

// DropPoints keeps only the restore points that a time, or a later one, needs. It returns once what only the others needed is deleted.
func (a *Admin) DropPoints(ctx context.Context, before time.Time) error {
	isNow := time.Until(before) > -time.Second
	return a.audited(ctx, "drop the vault's restore points from before "+before.UTC().Format(time.RFC3339), func() (string, error) {
		if isNow { // So that purged bytes are retired by then, and not only later.
			if err := a.askVault(ctx, &wire.VaultCommand{Hurry: true}, func(asked, now *wire.VaultState) bool {
				return now.Audits >= asked.ErasingAudit && now.ToEmpty == 0
			}); err != nil {
				return "", err
			}
		}
		made, err := a.FlushVault(ctx)
		if err != nil {
			return "", err
		}
		drop := &wire.VaultPoints{DropNs: max(before.UnixNano(), 1)}
		if isNow {
			drop.DropNs = made.GetNewestNs()
		}
		if _, err := a.askChief(ctx, drop, func(asked, now *wire.VaultPoints) bool { return now.GetDroppedNs() >= asked.DropNs }); err != nil {
			return "", err
		}
		return "", a.awaitPages(ctx, func(_ int, page *wire.VaultPage) bool { return !page.Deletable && !page.State.Salvaging() })
	})
}

// VerifyVault has the keepers read every object, and upload again what was in the damaged ones.
// It returns the names of those that are left.
func (a *Admin) VerifyVault(ctx context.Context) (damaged []string, _ error) {
	if err := a.auditVault(ctx, true); err != nil {
		return nil, err
	} else if _, err := a.FlushVault(ctx); err != nil {
		return nil, err
	}
	for _, shard := range metaclient.Shards(a.Meta.Map()) {
		for q := (&wire.VaultQuery{Shard: shard, Kind: wire.VaultQuery_OBJECTS}); ; {
			page, err := a.Meta.QueryVault(ctx, q)
			if err != nil {
				return nil, err
			} else if page.State.GetDamaged() == 0 || len(page.Objects) == 0 {
				break
			}
			for _, o := range page.Objects {
				if q.After = o.Id.Name(); o.Damaged && o.LiveBytes > 0 {
					damaged = append(damaged, vault.ObjectName(shard, o.Id))
				}
			}
		}
	}
	return damaged, nil
}

// UnerasedVault returns the vault's place if it may still have a purged file's bytes.
func (a *Admin) UnerasedVault(ctx context.Context) (left string) {
	shards, state, _ := a.vaultShards(ctx) // The collection has just reached every shard.
	if slices.ContainsFunc(shards, func(p *wire.VaultPage) bool { return !p.State.Erased() }) {
		return state.Place
	}
	return ""
}

func (a *Admin) askVault(ctx context.Context, command *wire.VaultCommand, done func(asked, now *wire.VaultState) bool) error {
	_, state, err := a.vaultShards(ctx)
	if err != nil {
		return err
	}
	command.Vault = state.Vault
	asked, err := a.tellVault(ctx, command)
	if err != nil {
		return err
	}
	return a.awaitVault(ctx, func(i int, now *wire.VaultState) bool { return done(asked[i], now) })
}

func (a *Admin) awaitVault(ctx context.Context, done func(i int, now *wire.VaultState) bool) error {
	return a.awaitPages(ctx, func(i int, page *wire.VaultPage) bool { return done(i, page.State) })
}

// awaitPages gives up once the keepers of the shards that are not done have done nothing for too long, or for a short time and say why.
func (a *Admin) awaitPages(ctx context.Context, done func(i int, page *wire.VaultPage) bool) error {
	const pause, explained = 100 * time.Millisecond, 15 * time.Second
	var last string
	finished := map[int]bool{}
	for moved := time.Now(); ; {
		shards, _, err := a.vaultShards(ctx)
		if err != nil {
			return err
		}
		var progress string
		for i, shard := range shards {
			s := shard.State
			if finished[i] = finished[i] || !s.Attached() || done(i, shard); !finished[i] {
				progress += fmt.Sprintln(min(s.Passed, s.Hurried), s.Deleted, s.Audits, s.Audit.GetAfter(), string(s.Walk.GetAfter()), s.ToEmpty, s.Salvaged)
			}
		}
		if progress == "" {
			return nil
		} else if progress != last {
			last, moved = progress, time.Now()
		}
		still := time.Since(moved)
		if still > explained {
			if problems := health.SumVault(shards, a.Survey.BlockServers(ctx)).Problems; len(problems) > 0 || still > vaultPatience {
				return errors.New(strings.Join(append([]string{"the vault's keepers are making no progress"}, problems...), ". "))
			}
		}
		if !clock.Sleep(ctx, pause+still/10) {
			return ctx.Err()
		}
	}
}
