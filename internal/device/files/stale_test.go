package files_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
