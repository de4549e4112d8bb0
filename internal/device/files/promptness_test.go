package files_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
)

func TestWhichSavesLeaveWithin30Milliseconds(t *testing.T) {
	const longer = "some text that is much longer than any of the pictures which replace it here"
	saves := func(name, text string) func(*member) {
		return func(m *member) { m.open(name, overwrite).write(text).close() }
	}
	makes := func(name string) func(*member) { return func(m *member) { m.open(name, overwrite).close() } }
	for name, c := range map[string]struct {
		program          string
		computes, leaves bool
		act              func(*member)
	}{
		"a picture":               {"render", true, false, saves("new", oldPicture)},
		"one whose program rests": {"paint", false, true, saves("new", oldPicture)},
		"a shorter picture":       {"paint", false, false, saves("doc", oldPicture)},
		"a film of them":          {"render", true, false, saves("new", oldPicture+oldPicture)},
		"a cut picture":           {"render", true, false, saves("new", cutPicture)},
		"a picture that is patched": {"render", true, false, func(m *member) {
			m.open("picture", os.O_WRONLY).write(strings.Replace(oldPicture, "old", "new", 1)).close()
		}},
		"text":                         {"render", true, false, saves("new", "text")},
		"shorter text":                 {"edit", false, false, saves("doc", "text")},
		"a claim":                      {"farm", false, true, makes("new")},
		"Blender's":                    {"blender", true, true, makes("new")},
		"one whose maker may be dying": {"farm", true, false, makes("new")},
		"an emptied file":              {"blender", true, false, makes("doc")},
		"a shell's empty file":         {"bash", false, false, makes("new")},
		"a copier's":                   {"tar", false, false, makes("new")},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write("doc", longer)
				a.write("picture", oldPicture)
				a.wait()
				writer, status := a.program(), finished.Status{Command: finished.Command{Name: c.program, Executable: c.program}, Busy: c.computes}
				fates.Store(writer.process, status)
				if c.act(writer); c.computes {
					status.CPU = 10 * time.Millisecond
				}
				fates.Store(writer.process, status)
				time.Sleep(30 * time.Millisecond)
				require.Equal(t, c.leaves, len(s.story()) == 3)
			})
		})
	}
}

// A renderer that is interrupted may save what it has, with the rest black.
func TestANewPictureIsHeldOrMarkedIfItsRendererFails(t *testing.T) {
	for worksFor, want := range map[time.Duration]struct{ held, marked int }{100 * time.Millisecond: {held: 1}, time.Second: {marked: 1}, 2 * time.Minute: {}} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			writer := a.program()
			fates.Store(writer.process, finished.Status{Busy: true})
			writer.open("frame", overwrite).write(oldPicture).close()
			fates.Store(writer.process, finished.Status{Busy: true, CPU: worksFor})
			time.Sleep(worksFor)
			require.Len(t, s.story(), 1-want.held, worksFor)
			fates.Store(writer.process, finished.ExitedWith(1))
			time.Sleep(time.Second)
			a.wait()
			require.Equal(t, []int{want.held, want.marked}, []int{a.Status().Held, a.Status().Doubted}, worksFor)
		})
	}
}
