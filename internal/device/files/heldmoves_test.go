package files_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// withStump has a held "doc" over a good one, and rules that ignore *.key.
func withStump(s *servers) (a, b *member) {
	a, b = withSecrets(s)
	a.write("doc", "good")
	a.wait()
	a.program().open("doc", overwrite).write("half").closeAndExit(1)
	settle(a, b)
	return a, b
}

// convert writes one file while it reads another.
func (m *member) convert(from, to string) *member {
	input := m.open(from, os.O_RDONLY)
	m.open(to, overwrite).write("made of " + m.read(from)).close()
	input.close()
	return m
}

func TestCompressingAHeldFileLeavesOthersTheGoodOne(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withStump(s)
		a.program().convert("doc", "doc.gz").remove("doc")
		settle(a, b)
		require.Equal(t, "good", b.read("doc"))
		require.Equal(t, "good", a.read("doc"))
		require.Equal(t, "made of half", a.read("doc.gz"))
		a.remove("doc")
		settle(a, b)
		require.NotContains(t, b.tree(), "doc")
	})
}

func TestAProgramThatOnlyLogsAHeldFileMayDeleteIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withStump(s)
		cleaner := a.program()
		log := cleaner.open("clean.log", overwrite).write("found " + cleaner.read("doc"))
		cleaner.remove("doc")
		log.close()
		settle(a, b)
		require.NotContains(t, b.tree(), "doc")
	})
}

func TestAnIgnoredCopyOfAHeldFileIsHeldOnceItCouldLeave(t *testing.T) {
	for name, restart := range map[string]func(*member){"running": func(*member) {}, "restarted": (*member).startAgain, "killed": (*member).crash} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withStump(s)
				a.write("other", "good")
				a.mkdir("build.key")
				a.mkdir("build.key/out")
				for _, name := range []string{"1.key", "2.key", "3.key", "build.key/out/app"} {
					a.program().convert("doc", name)
				}
				a.write("3.key", "afresh")
				a.open("1.key", os.O_WRONLY).atEnd().write(", and more").close()
				a.wait()
				a.rename("1.key", "4.key")
				a.rename("4.key", "other")
				a.rename("2.key", "new")
				a.rename("3.key", "fresh")
				a.rename("build.key/out", "out")
				a.wait()
				restart(a)
				settle(a, b)
				require.Equal(t, 4, a.Status().Held)
				require.NotContains(t, strings.Join(s.story(), " "), "half")
				require.Equal(t, "afresh", b.read("fresh"))

				require.NoError(t, a.Discard("shared/other"))
				require.NoError(t, a.Accept("shared/new"))
				settle(a, b)
				require.Equal(t, "good", a.read("other"))
				require.Equal(t, "made of half", b.read("new"))
			})
		})
	}
}

func TestATemporaryFileThatIsRenamedBeforeItsWriterDiesShowsNoBeginning(t *testing.T) {
	for _, name := range []string{"doc", "new"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.write("doc", "good")
			a.write("report.tmp", "header")
			a.wait()
			producer := a.program().open("report.tmp", os.O_WRONLY).atEnd().write(", half")
			a.play("mv report.tmp " + name + ";s")
			producer.die()
			settle(a, b)
			require.Equal(t, tree{"doc": "good"}, b.tree())
			require.NoError(t, a.Discard("shared/"+name))
			require.Equal(t, tree{"doc": "good"}, requireSame(a, b))
		})
	}
}

func TestAGoodFileOutlastsAHeldEditUnderANameThatLooksTemporary(t *testing.T) {
	for _, c := range []struct{ first, steps, edited string }{
		{"doc", "mv doc doc.part", "doc.part"},
		{"doc", "mv doc doc.part;s", "doc.part"},
		{"temp_june.csv", "s", "temp_june.csv"},
		{".doc", "s", ".doc"},
		{"doc.new", "s", "doc.new"},
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.write(c.first, "good")
			a.wait()
			a.play(c.steps)
			a.program().open(c.edited, os.O_WRONLY).atEnd().write(", half").closeAndExit(1)
			a.rename(c.edited, "doc")
			settle(a, b)
			require.Equal(t, tree{c.first: "good"}, b.tree(), c)
			require.NoError(t, a.Discard("shared/doc"))
			require.Equal(t, tree{c.first: "good"}, requireSame(a, b), c)
		})
	}
}

func TestACopyOfAnIgnoredCopyOfAHeldFileStays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withStump(s)
		cp := a.program()
		cp.open("copy.key", overwrite).write(cp.read("doc")).closeAndExit(0)
		a.wait()
		again := a.program()
		again.open("back", overwrite).write(again.read("copy.key")).closeAndExit(0)
		a.program().convert("copy.key", "built")
		settle(a, b)
		require.NotContains(t, s.story(), "back=half")
		require.Equal(t, "made of half", b.read("built"), "a cache that was made from a held file holds no other work")
	})
}
