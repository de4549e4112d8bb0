package files_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACopyOfAGoodFileSyncsThoughAnEqualOneWasHeldAndDiscarded(t *testing.T) {
	eachWay(t, "it was held", func(t *testing.T, s *servers, isWhole bool) bool {
		a, text := s.join("a"), noise(1, 20_000)
		a.write("original", text)
		a.wait()
		copier := a.program()
		copied := copier.read("original")
		if !isWhole {
			copied = copied[:10_000]
		}
		copier.open("first", overwrite).write(copied).die()
		a.read("first")
		require.NoError(t, a.Discard("shared/first"))
		a.wait()
		copier = a.program()
		copier.write("second", copier.read("original"))
		a.wait()
		return a.Status().Held > 0
	})
}
