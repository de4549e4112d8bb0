package files_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

func TestAPowerCutInACheckpointKeepsALogThatWasLastStartedBeforeIt(t *testing.T) {
	logOf := func(starts string) string {
		return "\x37\x7f\x06\x82" + strings.Repeat("\x00", 11) + starts + strings.Repeat("\x00", 16) + "commits"
	}
	for _, startsAgain := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.write("db", databaseHeader+noise(1, 8192))
			time.Sleep(time.Minute)
			database := a.open("db", os.O_RDWR)
			a.open("db-shm", os.O_RDWR|os.O_CREATE).write("\x18\xe2\x2d\x00")
			log := a.open("db-wal", os.O_RDWR|os.O_CREATE).write(logOf("\x01")).sync()
			if database.seek(4096).write("new"); startsAgain {
				log.seek(0).write(logOf("\x02")).sync()
			}
			a.open("notes", overwrite).write("unrelated").sync().close()
			a.cutPower(faultdisk.LoseEverything)
			a.start()
			_, stays := a.tree()["db-wal"]
			require.Equal(t, !startsAgain, stays)
		})
	}
}
