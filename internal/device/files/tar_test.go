package files_test

import (
	"archive/tar"
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/wire"
)

func TestATarThatIsCutInALateMembersZerosIsHeld(t *testing.T) {
	var whole strings.Builder
	archive := tar.NewWriter(&whole)
	for range 100 {
		err := archive.WriteHeader(&tar.Header{Name: "silence", Size: 2048})
		_, failure := archive.Write(make([]byte, 2048))
		require.NoError(t, errors.Join(err, failure))
	}
	cut := whole.String()[:whole.Len()-512]
	require.NoError(t, archive.Close())
	ways := maps.Clone(waysToReplace)
	ways["by a colleague's file whose check has yet to end"] = func(a, b *member, with string) {
		hash := wire.Sum([]byte(with))
		a.servers.commit("c", &wire.CommitRequest{Blocks: []*wire.Block{blockcodec.Encode(hash, []byte(with))}, Ops: []*wire.Op{{
			Id: hash[:wire.IDSize], Verb: wire.Op_CREATE, Kind: wire.Kind_FILE, File: 1 << 40, Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte("new")},
			Attributes: &wire.Attributes{Mode: 0o644}, Content: &wire.Content{Size: uint64(len(with)), Hashes: hash[:]},
		}}})
		settle(a, b)
		a.rename("new", "pic")
	}
	for way, replace := range ways {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withPicture(s)
				a.write("pic", whole.String())
				settle(a, b)
				replace(a, b, cut)
				settle(a, b)
				require.Equal(t, whole.Len(), len(b.read("pic")))
				require.Equal(t, 1, a.Status().Held)
			})
		})
	}
}
