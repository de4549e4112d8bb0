package files_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/finished"
	"vouch/internal/testbed/known"
)

func TestASlowMoveAwaySaveShowsNoGap(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		editor := a.as(newEditor())
		editor.write("doc", "first")
		settle(a, b)
		editor.rename("doc", "doc~")
		time.Sleep(slowly)
		_, err := b.tryRead("doc")
		editor.write("doc", "second")
		editor.remove("doc~")
		require.Equal(t, tree{"doc": "second"}, requireSame(a, b))
		require.NoError(t, err)
	})
}

func TestASmallSavePassesAnUnrelatedUpload(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.disconnect()
		a.connectWithoutUploads()
		a.write("render", noise(1, 5*megabyte))
		time.Sleep(time.Second)
		a.write("note", "small")
		var fault error
		if time.Sleep(11 * time.Second); b.tree()["note"] == "" {
			fault = errors.New("the save was late")
		}
		known.Fails(t, "the save was late", fault)
	})
}

func TestARecordingThatItsTimeLimitEndsIsSent(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		recorder := a.program()
		recorder.open("out", overwrite).write("all that was wanted").end(files.Closer{Process: recorder.process, Status: finished.KilledBy(finished.Terminate)})
		var fault error
		if time.Sleep(time.Minute); len(s.story()) == 0 && slices.Contains(a.problemPaths(), "out") {
			fault = errors.New("the good save is held")
		}
		known.Fails(t, "is held", fault)
	})
}

func TestSmallAppendsTakeLittleRoomOnTheServers(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		const size = 64 << 10
		a := s.join("a")
		a.write("log", noise(1, size))
		for range 10 {
			a.wait()
			a.open("log", os.O_WRONLY|os.O_APPEND).write("a line\n").close()
		}
		a.wait()
		stored := 0
		s.mu.Lock()
		for _, block := range s.blocks {
			stored += len(block)
		}
		s.mu.Unlock()
		var fault error
		if stored > 2*size {
			fault = fmt.Errorf("each append stores its block again: %d bytes in all", stored)
		}
		known.Fails(t, "stores its block again", fault)
	})
}
