package backup_test

import (
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

var appends = flag.Int("appends", 20, "how many lines the log gains")

func TestALogTakesLittleRoomAndEachRevisionComesBack(t *testing.T) {
	t.Parallel()
	const size, line = 2 << 20, 64
	bed, archive, text := testbed.Start(t, 1), t.TempDir(), noise(1, size+*appends*line)
	dev := bed.Device(1)
	dev.Write("probe", noise(2, 300_000))
	for since := time.Now(); ; { // The servers have just met, and store blocks whole until they know each other's releases.
		dev.Append("probe", "a line\n")
		if dev.Wait(); take(bed, archive).Added < 300_000 {
			break
		}
		require.Less(t, time.Since(since), testbed.Patience)
	}
	dev.Write("log", text[:size])
	var middle time.Time
	for i := range *appends {
		if dev.Wait(); i == *appends/2 {
			middle = time.Now()
		}
		dev.Append("log", text[size+i*line:][:line])
	}
	dev.Wait()
	stored := int64(0)
	paths, _ := filepath.Glob(filepath.Join(bed.Dir, "block*", "data", "packs", "*"))
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		stored += info.Size()
	}
	added := take(bed, archive).Added
	t.Logf("the packs have %d bytes, and the backup %d", stored, added)
	require.Less(t, added, *appends*size/4)
	backups(t, "verify", archive).OK()

	bed.Shutdown(dev.Name)
	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	comeBack(t, bed, dev)
	bed.RunAdmin("gc", "--grace", "0s").OK()
	bed.RunAdmin("fsck", "--repair").OK()
	rewindAsAdministrator(t, bed, middle)
	dev.Wait()
	require.True(t, dev.Read("log") == text[:size+*appends/2*line])
	for _, revision := range dev.History("log") {
		dev.Run("restore", dev.Path("log"), "--revision", revision.Revision).OK()
		dev.Wait()
		require.True(t, dev.Read("log") == text[:revision.Size])
	}
}
