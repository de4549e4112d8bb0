package files_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMarkersAreSentAgainAfterTheirData(t *testing.T) {
	for name, c := range map[string]struct{ steps, story string }{
		"both were renamed":          {"w working job;w frames many-frames;mv working done;mv frames filed", "filed=many-frames done=job"},
		"and a larger file came too": {"w working job;w frames many-frames;mv working done;w video a-very-large-one;mv frames filed", "filed=many-frames done=job video=a-very-large-one"},
		"two jobs at once":           {"w a.run 1;w b.run 2;w a frames;mv a.run a.done;w b images;mv b.run b.done", "a=frames a.done=1 b=images b.done=2"},
		"a small file in mid-job":    {"w working job;w frames many-frames;w note x;mv working done", "frames=many-frames done=job note=x"},
		"a directory":                {"w frames many-frames;mkdir DONE", "frames=many-frames DONE/"},
		"a directory, and a rename":  {"w frames many-frames;mkdir DONE;mv frames filed", "filed=many-frames DONE/"},
		"a renamed directory":        {"mkdir working;w frames many-frames;mv working done", "frames=many-frames done/"},
		"a directory with a note":    {"w frames many-frames;mkdir DONE;mkdir DONE/log;w DONE/log/note x", "frames=many-frames DONE/ log/ note=x"},
		"a directory in mid-job":     {"w working job;mkdir logs;w frames many-frames;mv working done", "logs/ frames=many-frames done=job"},
		"data that was filed later":  {"w frames many-frames;w DONE x;mkdir old;mkdir old/jan;mv frames old/jan/filed", "old/ jan/ filed=many-frames DONE=x"},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				ana := s.join("ana")
				strike := s.disaster(ana)
				for step := range strings.SplitSeq(c.steps, ";") {
					switch words := strings.Fields(step); words[0] {
					case "w":
						ana.write(words[1], words[2])
					case "mv":
						ana.rename(words[1], words[2])
					default:
						ana.mkdir(words[1])
					}
					ana.wait()
					time.Sleep(time.Minute)
				}
				strike()
				connectInTurn(ana)
				require.Equal(t, strings.Fields(c.story), s.story())
			})
		})
	}
}
