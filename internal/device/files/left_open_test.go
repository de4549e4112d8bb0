package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAProgramThatFailsBeforeItsFirstWritePublishesNoEmptyFile(t *testing.T) {
	eachWay(t, "it is published empty", func(t *testing.T, s *servers, isUntruncated bool) bool {
		a, b, flags := s.join("a"), s.join("b"), os.O_WRONLY|os.O_CREATE|os.O_TRUNC
		if isUntruncated {
			flags &^= os.O_TRUNC
		}
		program := a.program()
		out := program.open("out", flags)
		program.exitWith(1)
		out.close()
		time.Sleep(time.Minute)
		_, isThere := b.tree()["out"]
		return isThere && s.markOn("out") == ""
	})
}

func TestAColleaguesSaveIsNewerThanWhatWasBuiltBeforeItCame(t *testing.T) {
	eachWay(t, "the build looks newer", func(t *testing.T, s *servers, isOffline bool) bool {
		a, b := s.join("a"), s.join("b")
		a.write("source", "first")
		settle(a, b)
		b.disconnect()
		if isOffline {
			b.write("source", "second")
		}
		time.Sleep(time.Minute)
		a.write("built", a.read("source"))
		if time.Sleep(time.Minute); !isOffline {
			b.write("source", "second")
		}
		b.connect()
		require.Equal(t, tree{"source": "second", "built": "first"}, requireSame(b, a))
		source, _ := a.stat("source")
		built, _ := a.stat("built")
		return source.Mtime.Before(built.Mtime)
	})
}
