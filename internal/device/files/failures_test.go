package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPlaceholderIsMarkedIfItsFillingFails(t *testing.T) {
	for name, end := range map[string]func(*openFile){
		"finished": func(f *openFile) { f.closeAndExit(0) },
		"failed":   func(f *openFile) { f.closeAndExit(1) },
		"killed":   (*openFile).die,
	} {
		t.Run(name, func(t *testing.T) {
			acrossInterruptions(t, func(t *testing.T, s *servers, interrupt func(*member)) {
				a := s.join("a")
				farm := a.program()
				farm.open("frame", overwrite).close()
				time.Sleep(time.Second)
				interrupt(a)
				end(a.as(farm.process).open("frame", overwrite).write(halfWords))
				a.wait()
				require.Equal(t, name != "finished", s.markOn("frame") != "")
			})
		})
	}
}
