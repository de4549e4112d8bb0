package vault

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"

	"vouch/internal/config"
	"vouch/internal/vault/bucket"
)

// KeyFile is where a block server looks for a Key, beside its settings.
const KeyFile = "vault.key"

const (
	keyVersion = 1
	secretSize = 32
	idSize     = 4
)

// Key is all that it takes to use a vault.
type Key struct {
	Version int      `toml:"version"`
	Secrets []string `toml:"keys" comment:"Without these nothing in the vault can be read. New objects use the last."`
	bucket.Address
}

// NewKey returns the key of a vault that does not exist yet.
func NewKey(at bucket.Address) *Key {
	k := &Key{Version: keyVersion, Address: at}
	k.Rotate()
	return k
}

// Rotate adds a secret. Earlier objects keep theirs.
func (k *Key) Rotate() { k.Secrets = append(k.Secrets, hex.EncodeToString(random(secretSize))) }

// Save writes the key for its owner alone.
func (k *Key) Save(path string) error { return config.Save(path, k) }

// LoadKey reads what Save wrote.
func LoadKey(path string) (*Key, error) {
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	k, err := ParseKey(raw)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return k, nil
}

// ParseKey quotes nothing of the text in its errors, which go to logs and consoles.
func ParseKey(raw []byte) (*Key, error) {
	k := &Key{}
	if err := config.Parse(raw, k); k.Version > keyVersion {
		return nil, fmt.Errorf("version %d is not one that this build reads", k.Version)
	} else if err != nil || k.Version != keyVersion {
		return nil, errors.New("that is not a vault's key, as 'vouch admin vault init' writes it")
	}
	_, err := k.secrets()
	return k, err
}

// secret is known by an id that derives from it, so a wrong or damaged one is never taken for a damaged object.
type secret struct{ id, bytes []byte }

type secrets []secret

func (k *Key) secrets() (all secrets, _ error) {
	for i, text := range k.Secrets {
		raw, err := hex.DecodeString(text)
		if err != nil || len(raw) != secretSize {
			return nil, fmt.Errorf("key %d is not %d hexadecimal digits", i+1, 2*secretSize)
		}
		all = append(all, secret{derive(raw, nil, "id")[:idSize], raw})
	}
	if len(all) == 0 {
		return nil, errors.New("it has no key")
	}
	return all, nil
}

// forObject returns the key of one object. The salt starts with a secret's id.
func (all secrets) forObject(salt []byte, name string) ([]byte, error) {
	for _, s := range all {
		if bytes.HasPrefix(salt, s.id) {
			return derive(s.bytes, salt, "object "+name), nil
		}
	}
	return nil, fmt.Errorf("%s: %w", name, ErrKey)
}

func derive(from, salt []byte, purpose string) []byte {
	key, _ := hkdf.Key(sha256.New, from, salt, "vouch vault 1 "+purpose, secretSize) // Cannot fail: the sizes are fixed.
	return key
}

func random(size int) []byte {
	raw := make([]byte, size)
	_, _ = rand.Read(raw) // It never fails.
	return raw
}
