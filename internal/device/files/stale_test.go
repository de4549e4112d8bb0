package files_test

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/wire"
)

func TestAnOpenNeverMeetsASecondStaleNode(t *testing.T) {
	for name, change := range map[string]func(a, b *member){
		"edited":        func(_, b *member) { b.write("doc", "3") },
		"deleted":       func(_, b *member) { b.remove("doc") },
		"replaced here": func(a, _ *member) { a.replace("doc", "3") },
		"deleted here":  func(a, _ *member) { a.remove("doc") },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				slowly := func(change func()) {
					time.Sleep(time.Minute)
					change()
					settle(b, a)
					time.Sleep(time.Minute)
				}
				slowly(func() { b.write("doc", "1") })
				folder, err := a.Resolve("shared")
				require.NoError(t, err)
				first, err := a.Lookup(folder.Node, "doc")
				require.NoError(t, err)
				slowly(func() { b.write("doc", "2") })
				_, err = a.OpenFile(1, first.Node, os.O_RDONLY)
				require.ErrorIs(t, err, syscall.ESTALE)

				second, err := a.LookupAgain(folder.Node, "doc")
				require.NoError(t, err)
				slowly(func() { change(a, b) })
				handle, err := a.OpenFile(1, second.Node, os.O_RDONLY)
				require.NoError(t, err)
				data := make([]byte, 2)
				n, err := a.Read(t.Context(), handle, data, 0)
				require.NoError(t, err)
				require.Equal(t, "2", string(data[:n]))
				a.Release(handle)
				a.Forget(second.Node, 1)
				_, err = a.GetAttr(second.Node)
				require.ErrorIs(t, err, syscall.ESTALE)
			})
		})
	}
}

func TestASecondLookupGivesWhatCanBeReadIfTheDeviceGoesOffline(t *testing.T) {
	for _, size := range []int{100, wire.BlockSize + 1} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.write("doc", "1")
			settle(b, a)
			s.terse, a.beforeFetch = true, func(wire.Hash) { time.Sleep(time.Minute) }
			b.write("doc", noise(1, size))
			b.wait()
			time.Sleep(time.Second)
			folder, err := a.Resolve("shared")
			require.NoError(t, err)
			time.AfterFunc(time.Second, a.disconnect)
			second, err := a.LookupAgain(folder.Node, "doc")
			require.NoError(t, err)
			require.Equal(t, "1", a.readNode(second.Node))
		})
	}
}

func TestASecondLookupOfAConflictCopyOutlastsASaveThatContinuesIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "1")
		settle(b, a)
		editor := a.as(newEditor())
		editor.read("doc")
		b.write("doc", "theirs")
		settle(b, a)
		editor.write("doc", "mine")
		settle(a, b)
		folder, err := a.Resolve("shared")
		require.NoError(t, err)
		name := slices.Max(a.names(""))
		second, err := a.LookupAgain(folder.Node, name)
		require.NoError(t, err)
		a.disconnect()
		a.connectWithoutUploads()
		next := noise(1, 2*wire.BlockSize)
		editor.write("doc", next)
		time.Sleep(time.Minute)
		require.Equal(t, briefly(next), briefly(a.read(name)))
		require.Equal(t, "mine", a.readNode(second.Node))
	})
}

func (m *member) readNode(node files.Node) string {
	m.t.Helper()
	handle, err := m.OpenFile(1, node, os.O_RDONLY)
	require.NoError(m.t, err)
	f := &openFile{m: m, node: node, handle: handle, process: 1}
	defer f.close()
	text, err := f.readAll()
	require.NoError(m.t, err)
	return text
}
