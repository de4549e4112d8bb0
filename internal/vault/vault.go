// Package vault is the form of one cluster's encrypted copy in a bucket:
//
//	owners/NUMBER                    which cluster may write: the highest, by the number of its restore
//	blocks/SHARD/TERM-N/N-SALT       blocks, as object.go draws them
//	meta/, points/, horizons/        restore points, as package points lists them
//
// No name and no unencrypted byte says anything of the content. Each object is sealed with AES-256-GCM,
// under a key that derives from a secret, a random salt and the object's name. So nothing is ever sealed
// twice under one key and nonce, and an object that is changed, cut or moved does not open.
package vault

import (
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"vouch/internal/vault/bucket"
	"vouch/internal/wire"
)

var (
	// ErrDamaged means that the bucket answered, and that an object is absent or is not what was written.
	ErrDamaged = errors.New("the object is damaged")
	// ErrKey means that an object needs a secret which the key lacks.
	ErrKey = errors.New("it was sealed with another key: use this vault's newest " + KeyFile)
)

const (
	version   = 1
	tagSize   = 16
	checkSize = 3
)

// Vault is safe for concurrent use.
type Vault struct {
	// Bucket may be wrapped before use.
	Bucket bucket.Bucket
	// Place tells apart the copies of a vault that is being moved.
	Place   string
	secrets secrets
}

// Open reaches nothing yet.
func Open(key *Key) (*Vault, error) {
	all, err := key.secrets()
	if err != nil {
		return nil, err
	}
	b, err := bucket.Open(key.Address)
	place := cmp.Or(strings.TrimRight(key.Place, "/"), "/")
	if key.Endpoint != "" {
		place += " (" + strings.TrimSuffix(key.Endpoint, "/") + ")"
	}
	return &Vault{Bucket: b, Place: place, secrets: all}, err
}

// Opens reports whether the key has the secret of a salt.
func (v *Vault) Opens(salt []byte) bool {
	_, err := v.secrets.forObject(salt, "")
	return err == nil
}

// ID outlasts rotations, and moving the objects elsewhere.
func (v *Vault) ID() []byte { return derive(v.secrets[0].bytes, nil, "vault")[:wire.IDSize] }

// NewSalt returns the newest secret's id, random bytes, and a check on both, which tells a damaged note from a wrong key.
func (v *Vault) NewSalt() []byte {
	return withCheck(slices.Concat(v.secrets[len(v.secrets)-1].id, random(wire.SaltSize-idSize-checkSize)))
}

func withCheck(salt []byte) []byte {
	sum := wire.Sum(salt)
	return slices.Concat(salt, sum[:checkSize])
}

func (v *Vault) cipher(salt []byte, name string) (cipher.AEAD, error) {
	key, err := v.secrets.forObject(salt, name)
	if err != nil {
		return nil, err
	}
	block, _ := aes.NewCipher(key) // Cannot fail: the size is fixed.
	return cipher.NewGCM(block)
}

func nonce(offset int) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(offset))
}

func damaged(name, how string) error { return fmt.Errorf("%s: %w: %s", name, ErrDamaged, how) }

func (v *Vault) get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := v.Bucket.Get(ctx, name, offset, length)
	if errors.Is(err, bucket.ErrAbsent) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, err
}

// Any other object than one of blocks is a note, which is read whole:
//
//	| version 1 | salt 16 | sealed content |

// maxNote bounds what a damaged store can make a reader hold.
const maxNote = 64 << 20

// PutNote seals and stores content.
func (v *Vault) PutNote(ctx context.Context, name string, content []byte) error {
	head := append([]byte{version}, v.NewSalt()...)
	if len(head)+len(content)+tagSize > maxNote {
		return fmt.Errorf("%s would be over %d bytes", name, maxNote)
	}
	aead, err := v.cipher(head[1:], name)
	if err != nil {
		return err
	}
	return v.Bucket.Put(ctx, name, aead.Seal(head, nonce(0), content, nil))
}

// Note returns what PutNote stored.
func (v *Vault) Note(ctx context.Context, name string) ([]byte, error) {
	const headSize = 1 + wire.SaltSize
	raw, err := v.get(ctx, name, 0, maxNote)
	switch {
	case err != nil:
		return nil, err
	case len(raw) < headSize:
		return nil, damaged(name, "it is cut short")
	case raw[0] != version:
		return nil, damaged(name, fmt.Sprintf("it says that it has version %d, which this build does not read", raw[0]))
	}
	salt, sealed := raw[1:headSize], raw[headSize:]
	aead, err := v.cipher(salt, name)
	if err != nil && !bytes.Equal(salt, withCheck(salt[:wire.SaltSize-checkSize])) {
		return nil, damaged(name, "its salt is wrong")
	} else if err != nil {
		return nil, err
	}
	content, err := aead.Open(sealed[:0], nonce(0), sealed, nil)
	if err != nil {
		return nil, damaged(name, "it does not open")
	}
	return content, nil
}

// Owner is a cluster, as far as a vault tells them apart. A restore keeps the id, and draws a higher number.
type Owner struct {
	Cluster []byte
	Restore uint64
}

const ownersDir = "owners"

func (o Owner) name() string { return fmt.Sprintf("%s/%020d", ownersDir, o.Restore) }

// IsIn reports a directory that seems to hold a vault.
func IsIn(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, ownersDir))
	return err == nil
}

// ErrEmpty means that the bucket answered, and has no vault.
var ErrEmpty = errors.New("there is no vault")

// Claim writes the owner's note.
func (v *Vault) Claim(ctx context.Context, o Owner) error { return v.PutNote(ctx, o.name(), o.Cluster) }

// Owner returns the highest, with only its number if its note is damaged. It fails on an outage, an empty mount point or a wrong key, none of which is loss.
func (v *Vault) Owner(ctx context.Context) (o Owner, _ error) {
	const most = 10_000
	listed, err := v.Bucket.List(ctx, ownersDir, "", most)
	if err != nil {
		return o, err
	}
	for _, found := range slices.Backward(listed) {
		if _, err := fmt.Sscanf(found.Name, ownersDir+"/%d", &o.Restore); err == nil && o.name() == found.Name {
			o.Cluster, err = v.Note(ctx, found.Name)
			return o, err
		}
	}
	return Owner{}, fmt.Errorf("%w at %s", ErrEmpty, v.Place)
}

// Check fails unless the vault can be read, and is the owner's to write.
func (v *Vault) Check(ctx context.Context, self Owner) error {
	switch o, err := v.Owner(ctx); {
	case errors.Is(err, ErrDamaged):
		return fmt.Errorf("%w. 'vouch admin vault init' writes it again", err)
	case err != nil:
		return err
	case !bytes.Equal(o.Cluster, self.Cluster):
		return fmt.Errorf("the vault at %s is another cluster's", v.Place)
	case o.Restore > self.Restore:
		return fmt.Errorf("the vault at %s has been taken over by a cluster that was restored since", v.Place)
	case o.Restore < self.Restore:
		return fmt.Errorf("the vault at %s is that of the cluster from before this one's restore", v.Place)
	}
	return nil
}
