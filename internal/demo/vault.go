package demo

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"vouch/internal/rpc"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
)

// findVault runs before the servers start, so that a copy of a demo never writes to the original's vault.
func (d *Demo) findVault(context.Context) error {
	d.Vault, d.VaultKey = filepath.Join(d.config.Dir, "vault"), filepath.Join(d.config.Dir, vault.KeyFile)
	key, err := vault.LoadKey(d.VaultKey)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || key.Place == d.Vault || bucket.IsS3(key.Place) {
		return err
	}
	key.Place = d.Vault
	return d.shareKey(key)
}

func (d *Demo) shareKey(key *vault.Key) error {
	for _, name := range serverNames {
		if !strings.HasPrefix(name, "block") {
			continue
		} else if err := key.Save(filepath.Join(d.config.Dir, name, vault.KeyFile)); err != nil {
			return err
		}
	}
	return nil
}

// followVault tells the shards of a demo that has been moved, or copied, where their vault now is.
func (d *Demo) followVault(ctx context.Context, key *vault.Key) error {
	if key.Place == d.Vault || bucket.IsS3(key.Place) {
		return nil
	}
	place, err := d.admin.VaultPlace(ctx)
	if err == nil && place == key.Place {
		err = d.admin.InitVault(ctx, bucket.Address{Place: d.Vault}, d.VaultKey)
	}
	if errors.Is(err, vault.ErrEmpty) { // The copy was made without it.
		if err = d.admin.EndVault(ctx, false); err == nil {
			err = d.admin.InitVault(ctx, bucket.Address{Place: d.Vault}, d.VaultKey)
		}
	}
	key.Place = d.Vault
	return cmp.Or(unlessRefused(err), key.Save(d.VaultKey))
}

// startVault makes none once the demo has had one. It saves the demo's own copy of the key last, since that says that all is done.
func (d *Demo) startVault(ctx context.Context) error {
	if key, err := vault.LoadKey(d.VaultKey); err == nil {
		return d.followVault(ctx, key)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	draft := d.VaultKey + ".new"
	if place, err := d.admin.VaultPlace(ctx); err != nil || place != "" && !exists(draft) {
		return unlessRefused(err)
	} else if err := d.admin.InitVault(ctx, bucket.Address{Place: d.Vault}, draft); err != nil {
		return unlessRefused(err)
	}
	key, err := vault.LoadKey(draft)
	if err != nil {
		return err
	} else if err := d.shareKey(key); err != nil {
		return err
	}
	return os.Rename(draft, d.VaultKey)
}

// unlessRefused lets a demo run on servers of an earlier release, or without its first administrator.
func unlessRefused(err error) error {
	if code := rpc.CodeOf(err); code == rpc.Invalid || code == rpc.Denied {
		return nil
	}
	return err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
