package files_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACopiedDatabaseThatIsReplacedAtOnceIsARevision(t *testing.T) {
	copyOf := func(seed byte) string { return databaseHeader + noise(seed, 512-len(databaseHeader)) }
	for way, save := range waysToSaveAgain {
		for _, isNew := range []bool{true, false} {
			for _, awaitsRules := range []bool{true, false} {
				t.Run(fmt.Sprint(way, "/", isNew, "/", awaitsRules), func(t *testing.T) {
					inBubble(t, func(t *testing.T, s *servers) {
						a, b, release := s.join("A"), s.join("B"), func() {}
						want := []string{copyOf(1), copyOf(2), copyOf(3)}
						if !isNew {
							want = slices.Insert(want, 0, "old")
							a.write("doc", "old")
							settle(a, b)
						}
						if awaitsRules {
							release = a.awaitRules(b, "*.o\n")
						}
						for _, text := range want[len(want)-3:] {
							save(a, "doc", text)
							time.Sleep(500 * time.Millisecond)
						}
						release()
						settle(a, b)
						require.True(t, slices.Equal(want, s.savesOfDoc()), "%d revisions", len(s.savesOfDoc()))
					})
				})
			}
		}
	}
}
