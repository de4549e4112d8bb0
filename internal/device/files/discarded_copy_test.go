package files_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// discardCopy leaves the trace of a copy that was cut off, read and discarded.
func (m *member) discardCopy(copied string) {
	m.program().open("first", overwrite).write(copied).die()
	m.read("first")
	require.NoError(m.t, m.Discard("shared/first"))
	m.wait()
}

func TestACopyOfAGoodFileSyncsThoughAnEqualOneWasHeldAndDiscarded(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, text := s.join("a"), s.join("b"), noise(1, 20_000)
			a.write("original", text)
			a.wait()
			a.discardCopy(text)
			copied := a.program().read("original")
			if crashes {
				a.crash()
			}
			a.program().write("second", copied)
			a.wait()
			b.wait()
			require.Equal(t, text, b.read("second"))
			require.Equal(t, 1, a.Status().Doubted, "the bytes may have come from either")
		})
	}
}

func TestADiscardedCopyComesBackHeldThoughAnotherFileOfItsSizeIsRead(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, stump := s.join("a"), noise(1, 20_000)
		a.write("other", noise(2, len(stump)))
		a.wait()
		a.discardCopy(stump)
		a.program().read("other")
		a.program().write("second", stump)
		a.wait()
		require.Equal(t, 1, a.Status().Held)
	})
}

func TestAWholeCopySyncsUnmarkedThoughHalfOfOneWasHeldAndDiscarded(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, text := s.join("a"), noise(1, 20_000)
		a.write("original", text)
		a.wait()
		a.discardCopy(text[:10_000])
		copier := a.program()
		copier.write("second", copier.read("original"))
		a.wait()
		require.Equal(t, "synced", a.state("second"))
	})
}

func TestACopyThatEqualsADiscardedOneSyncsThoughAnotherFileOfItsSizeIsReadMeanwhile(t *testing.T) {
	eachWay(t, "it was held", func(_ *testing.T, s *servers, readsOther bool) bool {
		a, text := s.join("a"), noise(1, 20_000)
		a.write("original", text)
		a.write("other", noise(2, len(text)))
		a.wait()
		a.discardCopy(text)
		copier := a.program()
		copied := copier.read("original")
		if readsOther {
			a.program().read("other")
		}
		copier.write("second", copied)
		a.wait()
		return a.Status().Held > 0
	})
}
