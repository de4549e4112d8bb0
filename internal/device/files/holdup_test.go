package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/report"
)

func TestStatusSaysWhatASaveWaitsBehind(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.disconnect()
		a.connectWithoutUploads()
		a.write("render", noise(1, 2*megabyte))
		time.Sleep(time.Second)
		require.Empty(t, a.Status().Holdups)
		a.write("note", "small")
		time.Sleep(time.Second)
		require.Equal(t, []report.Holdup{{Path: "shared/render", Reason: "is uploading", Bytes: 2 * megabyte, Behind: 1}}, a.Status().Holdups)
		a.resumeUploads()
		a.wait()
		require.Empty(t, a.Status().Holdups)

		a.program().rename("note", "note~")
		a.write("later", "small")
		time.Sleep(time.Second)
		require.Equal(t, []report.Holdup{{Path: "shared/note~", Reason: "may not be finished yet", Behind: 1}}, a.Status().Holdups)
	})
}
