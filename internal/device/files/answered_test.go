package files_test

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/testbed/known"
)

func TestAFileThatAKillLeavesHeldKeepsItsMode(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, mode := s.join("a"), os.FileMode(0o700)
		script := a.open("script", overwrite).write("exit")
		a.onNode("script", func(n files.Node) error {
			_, err := a.SetAttr(t.Context(), script.process, n, files.Change{Mode: &mode})
			return err
		})
		require.NoError(t, a.Flush(script.handle, files.Closer{Process: script.process}))
		a.kill()
		a.start()
		require.Len(t, a.Held().Files, 1)
		attr, err := a.Resolve("shared/script")
		require.NoError(t, err)
		if attr.Mode != mode {
			err = fmt.Errorf("its mode went back to %v", attr.Mode)
		}
		known.Fails(t, "its mode went back", err)
	})
}

func TestFilesThatAFullDiskRefusesLateCanBeReadMeanwhile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		j, top, made := inARun(s)
		j.saveAhead(top, made)
		j.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: "store", Err: syscall.ENOSPC})
		time.Sleep(time.Second)
		_, _, err := j.front.LookupFor(j.id, top, "ahead4", false)
		if errors.Is(err, syscall.ENOENT) {
			err = errors.New("a closed file is absent")
		}
		known.Fails(t, "a closed file is absent", err)
		j.disk.Heal()
		time.Sleep(time.Minute)
		require.Equal(t, made, j.tree())
	})
}
