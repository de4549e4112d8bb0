package files_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/finished"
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
		"a picture":         {"render", true, true, saves("new", oldPicture)},
		"a shorter picture": {"paint", false, true, saves("doc", oldPicture)},
		"a film of them":    {"render", true, false, saves("new", oldPicture+oldPicture)},
		"a cut picture":     {"render", true, false, saves("new", cutPicture)},
		"a picture that is patched": {"render", true, false, func(m *member) {
			m.open("picture", os.O_WRONLY).write(strings.Replace(oldPicture, "old", "new", 1)).close()
		}},
		"a picture with a gap": {"render", true, false, func(m *member) {
			m.open("new", overwrite).seek(8).write(oldPicture[8:]).seek(0).write(oldPicture[:8]).close()
		}},
		"a claim that is open again": {"blender", true, false, func(m *member) {
			makes("new")(m)
			m.open("new", os.O_WRONLY)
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

// Each pair of histories is the same until its save has left. Then one program goes on, and the other fails.
func TestASaveThatLeftEarlyIsMarkedIfTheWholeWaitWouldHaveHeldIt(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		program, file, text string
		computes            time.Duration // Processor time that it has had by then.
		then                time.Duration
		fills, isMarked     bool
	}{
		"a picture":                           {"render", "new", oldPicture, 100 * ms, 100 * ms, false, true},
		"one whose program is starved":        {"render", "new", oldPicture, 240 * ms, 1990 * ms, false, true},
		"one whose program has long gone on":  {"render", "new", oldPicture, 900 * ms, 900 * ms, false, false},
		"a shorter one":                       {"paint", "doc", oldPicture, 0, 240 * ms, false, true},
		"one whose program has long rested":   {"paint", "doc", oldPicture, 0, 900 * ms, false, false},
		"Blender's claim":                     {"blender", "new", "", 240 * ms, 1990 * ms, false, true},
		"one that Blender has long gone on":   {"blender", "new", "", 900 * ms, 900 * ms, false, false},
		"a claim that is filled":              {"farm", "new", "", 0, 100 * ms, true, true},
		"one that is filled much later":       {"farm", "new", "", 0, time.Minute, true, true},
		"an empty file that is meant to stay": {"farm", "new", "", 0, 100 * ms, false, false},
	} {
		for code := range 2 {
			t.Run(name+[]string{", and all is well", ", and it fails"}[code], func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a := s.join("a")
					a.write("doc", oldPicture+oldPicture)
					a.wait()
					writer, status := a.program(), finished.Status{Command: finished.Command{Name: c.program, Executable: c.program}, Busy: c.computes > 0}
					fates.Store(writer.process, status)
					f := writer.open(c.file, overwrite)
					if c.text != "" {
						f.write(c.text)
					}
					f.close()
					status.CPU = min(c.computes, 10*ms)
					fates.Store(writer.process, status)
					time.Sleep(30 * ms)
					require.Equal(t, []string{c.file + "=" + c.text}, s.story()[1:])

					status.CPU = c.computes
					fates.Store(writer.process, status)
					if time.Sleep(c.then - 30*ms); c.fills {
						f = writer.open(c.file, os.O_WRONLY).write("some of it")
					}
					if fates.Store(writer.process, finished.ExitedWith(code)); c.fills {
						f.close()
					}
					time.Sleep(time.Second)
					want := c.text
					if c.fills && code == 0 {
						want = "some of it"
					}
					last := s.revisions()[len(s.revisions())-1]
					require.Equal(t, want, s.text(last.Content))
					require.Equal(t, c.isMarked && code != 0, last.Doubt.GetReason() != "")
					require.Equal(t, c.isMarked && code != 0, a.Status().Doubted == 1)
				})
			})
		}
	}
}

func claimAndFill(a *member) (*member, *openFile) {
	writer := a.program()
	fates.Store(writer.process, finished.Status{Command: finished.Command{Name: "farm", Executable: "farm"}})
	writer.open("frame", overwrite).close()
	time.Sleep(100 * time.Millisecond)
	return writer, writer.open("frame", os.O_WRONLY).write("half")
}

func TestAPlaceholderIsMarkedIfTheClientDiesWhileItIsFilled(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		claimAndFill(a)
		a.kill()
		a.start()
		a.connect()
		a.wait()
		require.Equal(t, []string{"frame=", "frame="}, s.story())
		require.Equal(t, finished.Unfilled, s.revisions()[1].Doubt.GetReason())

		a.write("frame", "whole")
		a.wait()
		require.Equal(t, []string{"frame=", "frame=", "frame=whole"}, s.story())
		require.Zero(t, a.Status().Doubted)
	})
}

func TestAPlaceholderThatIsStillQueuedWhenItsFillingBeginsStays(t *testing.T) {
	for code, want := range [][]string{{"frame=half"}, nil} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.disconnect()
			writer, f := claimAndFill(a)
			a.connect()
			time.Sleep(time.Second)
			fates.Store(writer.process, finished.ExitedWith(code))
			f.close()
			a.wait()
			require.Equal(t, want, s.story())
		})
	}
}
