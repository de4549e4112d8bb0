package vault

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/wire"
)

func (b *bed) requireBlock(text string) {
	data, err := b.admin.Blocks.Get(b.t.Context(), b.folder, wire.Sum([]byte(text)))
	require.NoError(b.t, err)
	require.Equal(b.t, text, string(data))
}

// Either command would have its key copied over the servers', which may be the last with the newer secret.
func TestAKeyFromBeforeARotationIsNotHandedOutAgain(t *testing.T) {
	t.Parallel()
	b, place := start(t), t.TempDir()
	b.keepAt(bucket.Address{Place: place})
	stale, newest := filepath.Join(t.TempDir(), "stale"), b.key
	require.NoError(t, os.Link(b.key, stale))
	b.RunAdmin("vault", "rotate-key", newest).OK()
	b.shareKey(newest, blockServers...)
	b.soon("the new secret is in use", func() bool {
		b.RunAdmin("vault", "verify")
		return b.RunAdmin("vault", "init", place, "--key", stale).Code == 1
	})
	b.RunAdmin("vault", "rotate-key", stale).Fails(1, "from before a rotation")
	b.RunAdmin("vault", "rotate-key", newest).OK()
}

func TestAMovedVaultIsNotVerifiedAtItsOldPlace(t *testing.T) {
	t.Parallel()
	b, place, moved := start(t), t.TempDir(), filepath.Join(t.TempDir(), "moved")
	b.keepAt(bucket.Address{Place: place})
	require.NoError(t, os.CopyFS(moved, os.DirFS(place)))
	b.Device(1).Write("plate", "saved while the objects were being copied")
	b.flush()
	b.init(bucket.Address{Place: moved}).OK()
	b.RunAdmin("vault", "verify").Fails(1, "the vault has moved to "+moved)
	b.shareKey(b.key, blockServers...)
	b.soon("what the copy lacks is replaced", func() bool { return b.RunAdmin("vault", "verify").Code == 0 })
	require.Contains(t, b.decrypted(), "saved while the objects were being copied")
}

func TestAVaultOutlastsItsOwnersNote(t *testing.T) {
	t.Parallel()
	b, at := start(t), bucket.Address{Place: t.TempDir()}
	b.keepAt(at)
	b.Device(1).Write("plate", "only in the vault")
	b.Sync()
	b.Shutdown("dev1")
	b.shed()
	owners := filepath.Join(at.Place, "owners")
	require.NoError(t, os.RemoveAll(owners))
	b.init(at).OK()
	b.soon("points are made again", func() bool { return b.RunAdmin("backup").Code == 0 })

	notes, err := filepath.Glob(owners + "/*")
	require.NoError(t, err)
	require.NoError(t, os.Truncate(notes[0], 30))
	b.destroy(at.Place)
	b.load(at.Place)
	b.requireBlock("only in the vault")
	b.RunAdmin("vault", "verify").OK()
}

// Its audit would take the first cluster's objects for strays, and delete them.
func TestASecondClusterDoesNotClaimAVaultWhoseOwnersNoteIsLost(t *testing.T) {
	t.Parallel()
	b, at := start(t), bucket.Address{Place: t.TempDir()}
	first := filepath.Join(t.TempDir(), "first")
	require.NoError(t, os.CopyFS(at.Place, os.DirFS("testdata/v8/vault")))
	require.NoError(t, vaultKey(t, "testdata/v8/vault.key").Save(first))
	note := filepath.Join(at.Place, "owners", "00000000000000000000")
	const refusal = "has the restore points of a vault that this cluster does not use"

	require.NoError(t, os.Truncate(note, 10))
	b.RunAdmin("vault", "init", at.Place, "--key", first).Fails(1, refusal)
	require.NoError(t, os.Remove(note))
	b.RunAdmin("vault", "init", at.Place, "--key", first).Fails(1, refusal)
	b.init(at).Fails(1, refusal)
	b.init(bucket.Address{Place: t.TempDir()}).OK()
	b.init(at).Fails(1, refusal)
	require.NoFileExists(t, note)
}

func TestWhatIsNotGivenOfAnAddressComesFromTheKey(t *testing.T) {
	t.Parallel()
	b, at := start(t), buckettest.Seaweed(t)
	at.Region = "eu-west-1"
	b.keepAt(at)
	b.Device(1).Write("plate", "saved before the credentials changed")
	b.flush()
	expire := func() {
		key := vaultKey(t, b.key)
		key.SecretKey = "expired"
		require.NoError(t, key.Save(b.key))
	}
	expire()
	b.RunAdmin("vault", "init", at.Place, "--key", b.key, "--credentials", b.credentials(at)).OK()
	require.Equal(t, at, vaultKey(t, b.key).Address)

	expire()
	b.Shutdown("dev1")
	b.destroy(at.Place, "--credentials", b.credentials(at))
	b.load(at.Place + "/")
	b.requireBlock("saved before the credentials changed")
	b.RunAdmin("restore", "load", at.Place).Fails(1, "no restore from a vault is under way")
}

func TestALoadThatCannotReadAShardSaysSoAndGoesOnLater(t *testing.T) {
	t.Parallel()
	b, at := start(t), bucket.Address{Place: t.TempDir()}
	b.keepAt(at)
	b.Device(1).Write("plate", "in the vault")
	b.flush()
	b.Shutdown("dev1")
	b.destroy(at.Place)
	notes := filepath.Join(at.Place, "meta", "00000000000000000000", "2")
	require.NoError(t, os.Rename(notes, notes+".away"))
	b.RunAdmin("restore", "load", at.Place).Fails(1, "the object is damaged")
	require.NoError(t, os.Rename(notes+".away", notes))
	b.load(at.Place)
	b.requireBlock("in the vault")
}

// Until the keepers had audited it, the place would pass for current, and a backup would name objects that it lacks.
func TestAnEmptyPlaceIsNotTakenForTheVault(t *testing.T) {
	t.Parallel()
	b, at := start(t), bucket.Address{Place: t.TempDir()}
	b.keepAt(at)
	b.Device(1).Write("plate", "uploaded twice")
	b.flush()
	b.Shutdown("dev1")
	empty := bucket.Address{Place: t.TempDir()}
	b.init(empty).Fails(1, "begin anew with 'vouch admin vault off'")
	require.Equal(t, at, vaultKey(t, b.key).Address)

	b.RunAdmin("vault", "off", "--yes").OK()
	b.keepAt(empty)
	b.RunAdmin("backup").OK()
	b.destroy(empty.Place)
	b.load(empty.Place)
	b.requireBlock("uploaded twice")
}

// The manual gives both ways.
func TestWithColdBlocksARehearsalIsCheckedAndAMistakenTakeoverUndone(t *testing.T) {
	t.Parallel()
	b := &bed{Bed: testbed.Start(t, 1), t: t}
	b.key = b.VaultKey
	b.connect()
	b.Device(1).Write("plate", "only in the vault")
	b.Sync()
	b.Shutdown("dev1")
	b.shed()
	b.RunAdmin("backup").OK()

	t.Run("rehearsal", func(t *testing.T) {
		inner := *b
		inner.t = t
		rehearsal := inner.beside("--rehearse")
		testbed.Run(t, "admin", "--admin", rehearsal, "vault", "set", "--local-for", "forever").OK()
		testbed.Run(t, "admin", "--admin", rehearsal, "fsck", "--repair").OK()
	})
	t.Run("takeover", func(t *testing.T) {
		inner := *b
		inner.t = t
		testbed.Run(t, "admin", "--admin", inner.beside(), "backup").OK()
	})
	owners, err := filepath.Glob(filepath.Join(b.Vault, "owners", "*"))
	require.NoError(t, err)
	require.Len(t, owners, 2)
	for _, dir := range []string{"points", "meta", "owners"} {
		require.NoError(t, os.RemoveAll(strings.Replace(owners[1], "/owners/", "/"+dir+"/", 1)))
	}
	b.soon("the vault is the first cluster's again", func() bool { return b.RunAdmin("vault", "verify").Code == 0 })
	b.requireBlock("only in the vault")
}
