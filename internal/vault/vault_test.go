package vault_test

import (
	"bytes"
	"encoding/hex"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/wire"
)

const shard = 3

func open(t testing.TB, key *vault.Key) *vault.Vault {
	v, err := vault.Open(key)
	require.NoError(t, err)
	return v
}

func inMemory(t testing.TB) (*vault.Vault, *buckettest.Memory) {
	v, memory := open(t, vault.NewKey(bucket.Address{Place: "/"})), buckettest.NewMemory()
	v.Bucket = memory
	return v, memory
}

func keyOf(data []byte) wire.BlockKey {
	return wire.BlockKey{Folder: wire.FolderID(shard, 1), Hash: wire.Sum(data)}
}

func put(t testing.TB, v *vault.Vault, contents ...[]byte) *wire.VaultUpload {
	var keys []wire.BlockKey
	var blocks []*wire.Block
	for _, data := range contents {
		keys, blocks = append(keys, keyOf(data)), append(blocks, blockcodec.Encode(wire.Sum(data), data))
	}
	upload, err := v.PutBlocks(t.Context(), shard, &wire.ObjectID{Term: &wire.VaultTerm{Number: 1, Salt: v.NewSalt()}}, keys, blocks)
	require.NoError(t, err)
	return upload
}

func readAll(t testing.TB, v *vault.Vault, id *wire.ObjectID, size uint32) (contents [][]byte, err error) {
	err = v.Read(t.Context(), shard, id, size, func(key wire.BlockKey, data []byte) {
		require.Equal(t, keyOf(data), key)
		contents = append(contents, data)
	})
	return contents, err
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

var samples = [][]byte{[]byte("the payroll of the studio"), bytes.Repeat([]byte("text that shrinks "), 200), noise(1, 100)}

func TestBlocksComeBackAndNothingShows(t *testing.T) {
	t.Parallel()
	buckettest.Each(t, func(t *testing.T, at bucket.Address) {
		v := open(t, vault.NewKey(at))
		many := slices.Clone(samples)
		for len(many) < wire.MaxObjectRecords {
			many = append(many, noise(byte(len(many)), 8<<10))
		}
		for _, contents := range [][][]byte{samples, many, {noise(2, wire.BlockSize)}} {
			upload := put(t, v, contents...)
			raw, err := v.Bucket.Get(t.Context(), vault.ObjectName(shard, upload.Id), 0, 1<<30)
			require.NoError(t, err)
			require.Len(t, raw, int(upload.Size))
			if plain := len(slices.Concat(contents...)); plain > 1<<20 {
				require.Less(t, float64(upload.Size), 1.02*float64(plain))
			}
			records, err := v.Records(t.Context(), shard, upload.Id, upload.Size)
			require.NoError(t, err)
			require.True(t, records.EqualVT(upload.Records))
			offset := uint32(0)
			for i, data := range contents[:min(len(contents), 20)] {
				_, got, err := v.Block(t.Context(), upload.Id, keyOf(data), offset, records.Lengths[i])
				require.NoError(t, err)
				require.True(t, bytes.Equal(data, got))
				hash := wire.Sum(data)
				require.False(t, bytes.Contains(raw, data[:12]) || bytes.Contains(raw, hash[:8]) || strings.Contains(upload.Id.Name(), hex.EncodeToString(hash[:8])))
				offset += records.Lengths[i]
			}
		}
	})
}

func TestEveryChangeToAnObjectIsNoticed(t *testing.T) {
	v, memory := inMemory(t)
	upload, twin := put(t, v, samples...), put(t, v, samples...)
	name := vault.ObjectName(shard, upload.Id)
	sound := memory.Bytes(name)
	spoilt := [][]byte{memory.Bytes(vault.ObjectName(shard, twin.Id)), append(slices.Clone(sound), 0)}
	for i := range sound {
		flipped := slices.Clone(sound)
		flipped[i] ^= 1 << (i % 8)
		spoilt = append(spoilt, flipped, sound[:i])
	}
	for _, raw := range spoilt {
		require.NoError(t, memory.Put(t.Context(), name, raw))
		_, err := readAll(t, v, upload.Id, upload.Size)
		require.ErrorIs(t, err, vault.ErrDamaged)
	}
	_, _, err := v.Block(t.Context(), twin.Id, wire.BlockKey{Folder: wire.FolderID(shard, 2), Hash: wire.Sum(samples[0])}, 0, twin.Records.Lengths[0])
	require.ErrorIs(t, err, vault.ErrDamaged, "a record is of one folder")
}

func TestABlockThatIsNotItsHashIsNoCopy(t *testing.T) {
	v, _ := inMemory(t)
	_, err := v.PutBlocks(t.Context(), shard, &wire.ObjectID{Term: &wire.VaultTerm{Salt: v.NewSalt()}}, []wire.BlockKey{keyOf(samples[0])}, []*wire.Block{{Data: samples[2]}})
	require.ErrorContains(t, err, "hash to")
}

func TestAWrongKeyIsNotDamage(t *testing.T) {
	key := vault.NewKey(bucket.Address{Place: t.TempDir()})
	before, stranger, self := open(t, key), open(t, vault.NewKey(key.Address)), vault.Owner{Cluster: []byte("ours"), Restore: 5}
	require.ErrorIs(t, before.Check(t.Context(), self), vault.ErrEmpty)
	require.NoError(t, before.Claim(t.Context(), self))
	key.Rotate()
	after := open(t, key)
	require.Equal(t, before.ID(), after.ID())
	old, fresh := put(t, before, samples...), put(t, after, samples...)
	got, err := readAll(t, after, old.Id, old.Size)
	require.NoError(t, err)
	require.Equal(t, samples, got)
	_, err = readAll(t, before, fresh.Id, fresh.Size)
	for _, err := range []error{err, stranger.Check(t.Context(), self)} {
		require.ErrorIs(t, err, vault.ErrKey)
		require.NotErrorIs(t, err, vault.ErrDamaged)
	}

	require.NoError(t, after.Check(t.Context(), self))
	for says, other := range map[string]vault.Owner{"another cluster's": {Restore: 5}, "taken over": {Cluster: self.Cluster}, "from before": {Cluster: self.Cluster, Restore: 10}} {
		require.ErrorContains(t, after.Check(t.Context(), other), says)
	}
}

var write = flag.Bool("write-specimen", false, "add the specimen of a new format")

func TestTheSpecimenOpens(t *testing.T) {
	place, err := filepath.Abs("testdata/1")
	require.NoError(t, err)
	v := open(t, &vault.Key{Secrets: []string{strings.Repeat("01", 32)}, Address: bucket.Address{Place: place}})
	self := vault.Owner{Cluster: []byte("specimen")}
	if *write {
		require.NoError(t, os.MkdirAll(place, 0o755))
		require.NoError(t, v.Claim(t.Context(), self))
		put(t, v, samples...)
	}
	require.NoError(t, v.Check(t.Context(), self))
	listed, err := v.Objects(t.Context(), shard, "", 2)
	require.NoError(t, err)
	require.Len(t, listed, 1)
	got, err := readAll(t, v, wire.ParseObjectID(listed[0].Name), uint32(listed[0].Size))
	require.NoError(t, err)
	require.Equal(t, samples, got)
}

// The inputs are differences from a sound object, since each process of the fuzzer seals its own.
func FuzzObject(f *testing.F) {
	v, memory := inMemory(f)
	upload := put(f, v, samples...)
	require.NoError(f, v.PutNote(f.Context(), "note", samples[0]))
	name := vault.ObjectName(shard, upload.Id)
	sound := map[string][]byte{name: memory.Bytes(name), "note": memory.Bytes("note")}
	f.Add([]byte{0, 0, 0, 0, 1}, uint16(0))
	f.Add([]byte{}, uint16(3))
	f.Fuzz(func(t *testing.T, fromEnd []byte, cut uint16) {
		same := map[string]bool{}
		for name, raw := range sound {
			raw = slices.Clone(raw[:max(0, len(raw)-int(cut))])
			for i, b := range fromEnd[:min(len(fromEnd), len(raw))] {
				raw[len(raw)-1-i] ^= b
			}
			require.NoError(t, memory.Put(t.Context(), name, raw))
			same[name] = bytes.Equal(raw, sound[name])
		}
		_, err := readAll(t, v, upload.Id, upload.Size)
		require.Equal(t, same[name], err == nil)
		if records, err := v.Records(t.Context(), shard, upload.Id, upload.Size); err == nil {
			require.True(t, records.EqualVT(upload.Records))
		}
		_, err = v.Note(t.Context(), "note")
		require.Equal(t, same["note"], err == nil)
	})
}

func FuzzParseKey(f *testing.F) {
	const secret = "hunter2hunter2"
	path, key := filepath.Join(f.TempDir(), vault.KeyFile), vault.NewKey(bucket.Address{Place: "s3://a/b", SecretKey: secret})
	require.NoError(f, key.Save(path))
	text, err := os.ReadFile(path)
	require.NoError(f, err)
	for _, saved := range []string{string(text), "\ufeff" + strings.ReplaceAll(string(text), "\n", "\r\n")} {
		loaded, err := vault.ParseKey([]byte(saved))
		require.NoError(f, err)
		require.Equal(f, key, loaded)
		f.Add([]byte(saved))
		f.Add([]byte(saved + "= broken"))
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		if key, err := vault.ParseKey(raw); err != nil {
			require.NotContains(t, err.Error(), secret)
		} else {
			key.Address = bucket.Address{Place: "/"}
			require.Len(t, open(t, key).NewSalt(), wire.SaltSize)
		}
	})
}

func FuzzObjectNames(f *testing.F) {
	id := func(term, number uint64) *wire.ObjectID {
		return &wire.ObjectID{Term: &wire.VaultTerm{Number: term >> 24, Salt: noise(byte(term), wire.SaltSize)}, Number: number >> 24}
	}
	f.Add(uint64(1<<24), uint64(4095<<24), id(1<<30, 1<<40).Name())
	f.Fuzz(func(t *testing.T, term, number uint64, name string) {
		this := id(term, number)
		require.True(t, this.EqualVT(wire.ParseObjectID(this.Name())))
		if other := wire.ParseObjectID(name); other != nil {
			require.Equal(t, name, other.Name())
			if order := slices.Compare([]uint64{this.Term.Number, this.Number}, []uint64{other.Term.Number, other.Number}); order != 0 {
				require.Equal(t, order, strings.Compare(this.Name(), name))
			}
		}
	})
}
