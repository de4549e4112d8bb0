package files_test

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/finished"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestASlowMoveAwaySaveShowsNoGap(t *testing.T) {
	for _, takes := range []time.Duration{slowly, time.Minute} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			editor := a.as(newEditor())
			editor.write("doc", "first")
			settle(a, b)
			editor.rename("doc", "doc~")
			time.Sleep(takes)
			_, err := b.tryRead("doc")
			editor.write("doc", "second")
			editor.remove("doc~")
			require.Equal(t, tree{"doc": "second"}, requireSame(a, b))
			if takes == slowly {
				require.NoError(t, err)
			} else {
				known.Fails(t, "no such file", err)
			}
		})
	}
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

func TestAColleaguesModeShowsWhileASaveOfThatFileWaits(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("render", "first")
		settle(a, b)
		a.disconnect()
		a.connectWithoutUploads()
		a.write("render", noise(1, 5*megabyte))
		require.NoError(t, b.setAttr("render", files.Change{Mode: new(os.FileMode(0o600))}))
		b.wait()
		time.Sleep(11 * time.Second)
		attr, err := a.stat("render")
		require.NoError(t, err)
		var fault error
		if attr.Mode.Perm() != 0o600 {
			fault = errors.New("the mode was late")
		}
		a.resumeUploads()
		settle(a, b)
		attr, err = a.stat("render")
		require.NoError(t, err)
		require.EqualValues(t, 0o600, attr.Mode.Perm())
		known.Fails(t, "the mode was late", fault)
	})
}

func TestAMarkerFollowsAMoveWhoseCopyNeedsAPerson(t *testing.T) {
	eachWayToMove(t, func(t *testing.T, m *mover, colleague *member, copyOut, remove func()) {
		copyOut()
		remove()
		time.Sleep(time.Millisecond) // A refusal answers a commit.
		m.Defer(archiveID, &wire.Deferral{Reason: wire.OverQuota})
		m.write("DONE", "moved")
		time.Sleep(time.Minute)
		var fault error
		if shown := colleague.tree(); shown["DONE"] != "" && shown["job/a1"] != "" {
			fault = errors.New("the marker shows beside the original")
		}
		known.Fails(t, "beside the original", fault)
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
