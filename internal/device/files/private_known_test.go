package files_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"vouch/internal/device/finished"
	"vouch/internal/testbed/known"
)

func TestAPlainlyNamedFileThatIsUnpackedAsTheClientIsKilledStays(t *testing.T) {
	var fault error
	inBubble(t, func(_ *testing.T, s *servers) {
		a := s.join("a")
		tar := a.tool("tar")
		tar.write("notes", "secret")
		time.Sleep(time.Second)
		a.crash() // Its rules never come.
		if a.wait(); slices.Contains(s.story(), "notes=secret") {
			fault = errors.New("it was published")
		}
	})
	known.Fails(t, "it was published", fault)
}

func TestAFileThatIsUnpackedLongBeforeItsRulesStays(t *testing.T) {
	var fault error
	inBubble(t, func(_ *testing.T, s *servers) {
		a := s.join("a")
		tar := a.tool("tar")
		tar.mkdir("project")
		tar.write("project/key", "secret")
		time.Sleep(time.Minute) // As while the rest is unpacked.
		tar.write("project/"+rulesName, "key\n")
		if a.wait(); slices.Contains(s.story(), "key=secret") {
			fault = errors.New("it was published")
		}
	})
	known.Fails(t, "it was published", fault)
}

func TestALikelySecretStaysIfItsCopierIsCutShort(t *testing.T) {
	var fault error
	inBubble(t, func(_ *testing.T, s *servers) {
		a := s.join("a")
		tar := a.tool("tar")
		tar.write(".env", "secret")
		tar.endWith(finished.KilledBy(finished.Interrupt))
		time.Sleep(time.Minute)
		if a.wait(); slices.Contains(s.story(), ".env=secret") {
			fault = errors.New("it was published")
		}
	})
	known.Fails(t, "it was published", fault)
}
