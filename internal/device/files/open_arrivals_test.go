package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestNewsPassesTheListOfFilesAfterALostIndex(t *testing.T) {
	var err error
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "old")
		settle(b, a)
		a.kill()
		a.loseIndex()
		a.start()
		a.emptyPages = 2
		a.connect()
		b.write("doc", "new")
		began := time.Now()
		for text := ""; text != "new"; time.Sleep(time.Second) {
			text, _ = a.tryRead("doc")
			require.Less(t, time.Since(began), time.Hour)
		}
		if took := time.Since(began); took > 11*time.Second {
			err = fmt.Errorf("the revision was late: %v", took)
		}
	})
	known.Fails(t, "the revision was late", err)
}
