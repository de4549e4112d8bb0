package files_test

import (
	"context"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/wire"
)

// A goroutine that waits for a mutex stops a bubble's clock, so these tests hang if a lock is held across the fetch.
func TestAFetchThatHangsHoldsUpNoOtherCall(t *testing.T) {
	const far = wire.BlockSize + 10
	for name, use := range map[string]func(f *openFile) error{
		"write": func(f *openFile) error { return f.m.Write(context.Background(), f.process, f.handle, []byte("x"), far) },
		"truncate": func(f *openFile) error {
			_, err := f.m.SetAttr(context.Background(), f.process, f.node, files.Change{Size: new(int64(far)), Handle: f.handle})
			return err
		},
		"read": func(f *openFile) error {
			_, err := f.m.Read(context.Background(), f.handle, make([]byte, 1), far)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("A")
				a.write("big", noise(1, 2*wire.BlockSize))
				a.wait()
				time.Sleep(time.Minute)
				_, err := a.Evict(a.full("big"), nil)
				require.NoError(t, err)
				f := a.open("big", os.O_RDWR).write(noise(2, 4096))

				arrived := make(chan struct{})
				a.beforeFetch = func(wire.Hash) { <-arrived }
				var calls sync.WaitGroup
				calls.Go(func() { require.NoError(t, use(f)) })
				time.Sleep(time.Second)
				f.seek(0).write(noise(3, 4096))
				_, err = a.stat("big")
				require.NoError(t, err)
				a.write("other", "saved meanwhile")
				time.Sleep(time.Second)
				require.Contains(t, s.story(), "other=saved meanwhile")
				close(arrived)
				calls.Wait()
				f.close()
				a.wait()
				require.True(t, a.read("big")[:4096] == noise(3, 4096))
			})
		})
	}
}
