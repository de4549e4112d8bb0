package files_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

func TestABatchSkipsAnUnreadableFileAndARenderDoesNot(t *testing.T) {
	// r reads, x fails to, w writes, and t writes through a temporary file. What is held ends in "!", and what is marked in "?".
	for name, steps := range map[string]string{
		"a batch":                    "r in/a.png;w a.jpg;x in/b.png;r in/c.png;w c.jpg?;r in/d.gif;w small-d.jpg?",
		"whose first file fails":     "x in/b.png;r in/c.png;w c.jpg?;r in/a.png;t a.png?",
		"through temporary files":    "x in/b.png;r in/c.png;t c.jpg?;r in/a.png;t a.jpg?",
		"that goes to another place": "r in/a.png;w a.jpg;x in/b.png;r more/e.png;w e.jpg?",
		"that makes do, and sums up": "r in/a.png;w a.jpg;x in/b.png;w b.jpg!;r in/c.png;w c.jpg?;w index!;t all.zip!",
		"that lacks its watermark":   "x more/e.png;r in/a.png;w a.jpg!;r in/c.png;t c.jpg!",
		"that lacks a second input":  "x in/b.png;r in/b.txt;w b.jpg!;r in/c.png;w c.jpg?",
		"whose second try succeeds":  "x in/b.png;r in/c.png;w c.jpg?;r in/b.png;w b.jpg;r in/a.png;t a.jpg",
		"a render":                   "r shot.blend;r in/a.png;x in/b.png;r in/c.png;w shot.png!;w 0001.png!;w cache!",
		"whose scenes share a file":  "r in/a.png;x in/b.png;w a.jpg!;r in/c.png;x in/b.png;w c.jpg!",
		"that opens its scene again": "r in/a.png;x in/b.png;r in/a.png;w a.jpg!",
		"a film of a range":          "r in/a.png;x in/b.png;r in/c.png;w a-c.mp4!",
		"a batch of similar names":   "r in/a.png;w a.jpg;x in/b.png;r in/a_2.png;w a_2.jpg?;r more/a.png;w a.webp?",
		"that converts its textures": "r shot.blend;r in/a.png;w a.tx;x in/b.png;w shot.png!",
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				b.play("md in;md more;w in/a.png;w in/b.png;w in/b.txt;w in/c.png;w in/d.gif;w in/a_2.png;w more/a.png;w more/e.png;w shot.blend")
				settle(b, a)
				program, want := a.as(newEditor()), map[string]string{}
				for step := range strings.SplitSeq(steps, ";") {
					name := strings.TrimRight(step[2:], "!?")
					switch step[0] {
					case 'r':
						program.read(name)
						continue
					case 'x':
						a.failToRead(program, name)
						continue
					case 'w':
						program.open(name, os.O_WRONLY|os.O_CREATE).write("made of " + name).close()
					case 't':
						program.open("next.tmp", os.O_WRONLY|os.O_CREATE).write("made of " + name).close()
						program.rename("next.tmp", name)
					}
					want[name] = map[string]string{"!": "held", "?": "doubted", "": "synced"}[step[2+len(name):]]
				}
				time.Sleep(time.Minute)
				for name, state := range want {
					require.Equal(t, state, a.state(name), name)
				}
			})
		})
	}
}

func TestALongFilmThatLacksAFrameIsHeldThoughItIsCalledAfterItsLast(t *testing.T) {
	eachWay(t, "it syncs", func(_ *testing.T, s *servers, isLong bool) bool {
		a, b, last := s.join("a"), s.join("b"), map[bool]int{false: 9, true: 99}[isLong]
		for i := range last + 1 {
			b.write(fmt.Sprint(i, ".png"), fmt.Sprint("frame ", i))
		}
		settle(b, a)
		program, film := a.as(newEditor()), fmt.Sprintf("0-%d.gif", last)
		program.read("0.png")
		a.failToRead(program, "1.png")
		for i := 2; i <= last; i++ {
			program.read(fmt.Sprint(i, ".png"))
		}
		program.open(film, os.O_WRONLY|os.O_CREATE).write("a film").close()
		time.Sleep(time.Minute)
		return a.state(film) != "held"
	})
}

func TestABatchThatLacksItsWatermarkIsHeldThoughThatLiesAmongItsInputs(t *testing.T) {
	eachWay(t, "it leaves", func(t *testing.T, s *servers, isAmongThem bool) bool {
		state := s.stateOfBatch(map[bool]string{false: "mark.png", true: "in/mark.png"}[isAmongThem], "a.jpg")
		require.Contains(t, []string{"held", "doubted"}, state)
		return state != "held"
	})
}

func TestABatchThatSkipsAFileIsNotHeldThoughItNumbersItsOutputs(t *testing.T) {
	eachWay(t, "it is held", func(_ *testing.T, s *servers, isNumbered bool) bool {
		return s.stateOfBatch("in/b.png", map[bool]string{false: "a.jpg", true: "0001.jpg"}[isNumbered]) == "held"
	})
}

// stateOfBatch has a program fail to read one file, and then make an output of in/a.png.
func (s *servers) stateOfBatch(unreadable, output string) string {
	a, b := s.join("a"), s.join("b")
	b.play("md in;w in/a.png;w " + unreadable)
	settle(b, a)
	program := a.as(newEditor())
	a.failToRead(program, unreadable)
	program.read("in/a.png")
	program.open(output, os.O_WRONLY|os.O_CREATE).write("a picture").close()
	time.Sleep(time.Minute)
	return a.state(output)
}

func TestAProgramThatCannotReadAColleaguesNewerFileLacksIt(t *testing.T) {
	for triesAgain, want := range map[bool]string{false: "held", true: "synced"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.write("texture", "first")
			settle(b, a)
			renderer := a.as(newEditor())
			renderer.read("texture")
			b.write("texture", "second")
			settle(b, a)
			if a.failToRead(renderer, "texture"); triesAgain {
				renderer.read("texture")
			}
			renderer.open("frame", os.O_WRONLY|os.O_CREATE).write("magenta").close()
			time.Sleep(time.Minute)
			require.Equal(t, want, a.state("frame"))
		})
	}
}

func (m *member) failToRead(program *member, name string) {
	_, err := m.Evict(m.full(name), nil)
	require.NoError(m.t, err)
	m.disconnect()
	_, err = program.tryRead(name)
	require.ErrorIs(m.t, err, syscall.EIO)
	m.connect()
}

func (m *member) fork() *member {
	child := m.child()
	forks.Store(child.process, true)
	return child
}

func TestAForkLacksWhatItsParentHadFailedToRead(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.play("w texture;w scene")
		settle(b, a)
		parent := a.as(newEditor())
		earlier := parent.fork()
		earlier.read("scene")
		a.failToRead(parent, "texture")
		reader := parent.fork()
		reader.read("texture")
		writers := map[string]*member{"held": parent.fork(), "held too": parent.fork().fork(), "earlier": earlier, "reader": reader, "another program": parent.child()}
		for name, writer := range writers {
			writer.open(name, os.O_WRONLY|os.O_CREATE).write("a frame, " + name).close()
		}
		time.Sleep(time.Minute)
		for name := range writers {
			require.Equal(t, map[bool]string{true: "held", false: "synced"}[strings.HasPrefix(name, "held")], a.state(name), name)
		}
	})
}

func TestASaveIsHeldAfterAFailedLookupOrListing(t *testing.T) {
	for name, ask := range map[string]func(*member) error{
		"a lookup": func(p *member) error { _, err := p.walkFor(p.process, "shots/3/4"); return err },
		"a listing": func(p *member) error {
			directory, err := p.Resolve("shared/shots/3")
			require.NoError(t, err)
			err = p.ReadDir(directory.Node, 0, false, func(files.DirEntry) bool { return true })
			p.NoteListing(p.process, directory.Node, err)
			return err
		},
	} {
		for _, next := range []string{"nothing", "a restart", "a second try", "a shell"} {
			t.Run(name+", "+next, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					s.studio()
					b := s.joinAsIf("b", hugeFolder)
					b.list("shots")
					b.disconnect()
					program, want := b.as(newEditor()), "held"
					if next == "a shell" {
						program, want = b.shell(), "synced"
					}
					require.ErrorIs(t, ask(program), syscall.EIO)
					switch b.connect(); next {
					case "a restart":
						b.crash()
					case "a second try":
						require.NoError(t, ask(program))
						want = "synced"
					}
					b.as(program.process).open("frame", os.O_WRONLY|os.O_CREATE).write("magenta").close()
					time.Sleep(time.Minute)
					require.Equal(t, want, b.state("frame"))
				})
			})
		}
	}
}
