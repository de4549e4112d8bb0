package demo

import (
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

// shareKey saves the demo's own copy last, since that says that all is done.
func (d *Demo) shareKey(key *vault.Key) error {
	for _, name := range serverNames {
		if !strings.HasPrefix(name, "block") {
			continue
		} else if err := key.Save(filepath.Join(d.config.Dir, name, vault.KeyFile)); err != nil {
			return err
		}
	}
	return key.Save(d.VaultKey)
}

// startVault does nothing once the demo has had one.
func (d *Demo) startVault(ctx context.Context) error {
	if _, err := os.Stat(d.VaultKey); !errors.Is(err, fs.ErrNotExist) {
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
	return os.Remove(draft)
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
