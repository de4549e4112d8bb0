package files_test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
	"vouch/internal/wire"
)

func TestAReadingThatBeganAtTheEndAndFailedLeavesAProgramStale(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := s.join("a"), s.join("b"), newEditor()
		b.write("f", "first")
		settle(b, a)
		a.as(editor).read("f")
		_, err := a.Evict(a.full("f"), nil)
		require.NoError(t, err)
		theirs := noise(1, 2*wire.BlockSize)
		b.write("f", theirs)
		settle(b, a)
		file := a.as(editor).open("f", os.O_RDONLY)
		_, err = a.Read(t.Context(), file.handle, make([]byte, 100), int64(len(theirs)-100))
		require.NoError(t, err)
		a.disconnect()
		_, err = file.readAll()
		require.ErrorIs(t, err, syscall.EIO)
		file.close()
		a.as(editor).write("f", "mine")
		a.connect()
		settle(a, b)
		require.True(t, b.read("f") == theirs)
	})
}

func TestAProgramThatCouldNotReadAFileDoesNotReplaceIt(t *testing.T) {
	for play, want := range map[string][]string{
		"w f":                {"step 0 of a", unread},
		"w f;s;w f":          {"step 2 of a", unread},
		"w f.tmp;mv f.tmp f": {"step 0 of a", unread},
		"rm f;w f":           {"step 1 of a", unread},
		"r f;w f":            {"step 1 of a"},
	} {
		for _, isOwn := range []bool{false, true} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				map[bool]*member{true: a, false: b}[isOwn].play("u f")
				requireSame(a, b)
				program := a.as(newEditor())
				_, err := a.Evict(a.full("f"), nil)
				require.NoError(t, err)
				a.disconnect()
				program.open("f", os.O_RDONLY).close() // As vim does.
				_, err = program.tryRead("f")
				require.ErrorIs(t, err, syscall.EIO)
				a.connect()
				program.play(play)
				settle(a, b)
				require.ElementsMatch(t, want, contents(b.tree()), play)
			})
		}
	}
}

func TestWhatAProgramSavesWithoutAFileThatItCouldNotReadIsHeld(t *testing.T) {
	render := func(p *member) { p.open("frame", os.O_WRONLY|os.O_TRUNC).write("new").close() }
	byRename := func(p *member) {
		p.open("frame.tmp", os.O_WRONLY|os.O_CREATE).write("new").close()
		p.rename("frame.tmp", "frame")
	}
	for name, c := range map[string]struct {
		next func(a, program *member)
		want string
	}{
		"at once":         {func(_, p *member) { render(p) }, "held"},
		"an hour later":   {func(_, p *member) { time.Sleep(time.Hour); render(p) }, "held"},
		"after a restart": {func(a, p *member) { a.kill(); a.start(); a.connect(); render(a.as(p.process)) }, "held"},
		"as a new file": {func(a, p *member) {
			a.remove("frame")
			a.wait()
			p.open("frame", os.O_WRONLY|os.O_CREATE).write("new").close()
		}, "held"},
		"as a patch": {func(_, p *member) { p.open("frame", os.O_WRONLY).write("n").close() }, "doubted"},
		"by rename":  {func(_, p *member) { byRename(p) }, "held"},
		"by a later rename of another program": {func(a, p *member) {
			p.open("frame.tmp", os.O_WRONLY|os.O_CREATE).write("new").sync().close()
			time.Sleep(time.Minute)
			a.program().rename("frame.tmp", "frame")
		}, "held"},
		"by rename to a new name": {func(a, p *member) { a.remove("frame"); a.wait(); byRename(p) }, "held"},
		"from an ignored name": {func(a, p *member) {
			a.write(".vouchignore", "*.work\n")
			a.wait()
			p.open("frame.work", os.O_WRONLY|os.O_CREATE).write("new").close()
			p.rename("frame.work", "frame")
		}, "held"},
		"after writing it anew": {func(a, p *member) {
			p.write("texture", "blank")
			a.wait()
			a.kill()
			a.start()
			a.connect()
			render(a.as(p.process))
		}, "held"},
		"after writing it anew and reading it": {func(a, p *member) { p.write("texture", "blank"); a.wait(); p.read("texture"); render(p) }, "synced"},
		"an edit with fsync":                   {func(_, p *member) { p.read("frame"); p.write("frame", "new") }, "synced"},
		"by rename after an acceptance": {func(a, p *member) {
			p.open("test.tmp", os.O_WRONLY|os.O_CREATE).write("a test").close()
			p.rename("test.tmp", "test")
			time.Sleep(time.Minute)
			require.NoError(a.t, a.Accept("shared/test"))
			require.Equal(a.t, "synced", func() string { a.wait(); return a.state("test") }())
			byRename(p)
		}, "synced"},
		"an edit by rename":  {func(_, p *member) { p.read("frame"); byRename(p) }, "synced"},
		"an append":          {func(_, p *member) { p.open("frame", os.O_WRONLY|os.O_APPEND).write("new").close() }, "synced"},
		"having read it":     {func(_, p *member) { p.read("texture"); render(p) }, "synced"},
		"an edit":            {func(_, p *member) { p.read("frame"); render(p) }, "synced"},
		"with fsync":         {func(_, p *member) { p.open("frame", os.O_WRONLY|os.O_TRUNC).write("new").sync().close() }, "held"},
		"by another program": {func(a, _ *member) { render(a) }, "synced"},
		"after an acceptance": {func(a, p *member) {
			a.write("test", "old")
			p.open("test", os.O_WRONLY|os.O_TRUNC).write("a test").close()
			time.Sleep(time.Minute)
			require.NoError(a.t, a.Accept("shared/test"))
			render(p)
		}, "synced"},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("frame", "old")
				b.write("texture", "grass")
				settle(b, a)
				_, err := a.Evict(a.full("texture"), nil)
				require.NoError(t, err)
				a.disconnect()
				program := a.as(newEditor())
				_, err = program.tryRead("texture")
				require.ErrorIs(t, err, syscall.EIO)
				a.connect()
				c.next(a, program)
				time.Sleep(time.Minute)
				require.Equal(t, c.want, a.state("frame"))
				theirs, has := b.tree()["frame"]
				require.Equal(t, c.want == "held", theirs == "old" || !has && strings.Contains(name, " new "))
			})
		})
	}
}

func TestAFailedReadCountsOnlyAgainstFilesThatWereStillToBeClosed(t *testing.T) {
	for isClosed, want := range map[bool]string{true: "synced", false: "held"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.write("frame", "an old frame")
			b.write("texture", "grass")
			settle(b, a)
			_, err := a.Evict(a.full("texture"), nil)
			require.NoError(t, err)
			a.disconnect()
			program := a.as(newEditor())
			fates.Store(program.process, finished.Status{})
			frame := program.open("frame", os.O_WRONLY|os.O_TRUNC).write("new") // It shrinks, so its verdict waits.
			if isClosed {
				frame.close()
			}
			_, err = program.tryRead("texture")
			require.ErrorIs(t, err, syscall.EIO)
			if !isClosed {
				frame.close()
			}
			a.connect()
			time.Sleep(time.Minute)
			require.Equal(t, want, a.state("frame"))
		})
	}
}
