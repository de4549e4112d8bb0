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

var edits = flag.Int("edits", 6, "how often the log gains a line, and the image is patched")

func packBytes(t *testing.T, bed *testbed.Bed) (total int64) {
	paths, _ := filepath.Glob(filepath.Join(bed.Dir, "block*", "data", "packs", "*"))
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		total += info.Size()
	}
	return total
}

func TestEditsTakeLittleRoomAndEachRevisionComesBack(t *testing.T) {
	t.Parallel()
	const size, line, page, blocks = 2 << 20, 64, 4096, 10 // So many blocks go ahead of their commit, where the log's line goes with it.
	bed, archive, log, image := testbed.Start(t, 1).WithoutVault(), t.TempDir(), noise(1, size+*edits*line), []byte(noise(2, blocks<<22))
	dev := bed.Device(1)
	dev.Write("probe", noise(3, 300_000))
	require.Eventually(t, func() bool { // The servers have just met, and may not know each other's formats.
		dev.Append("probe", "a line\n")
		dev.Wait()
		return take(bed, archive).Added < 300_000
	}, testbed.Patience, 100*time.Millisecond)
	dev.Write("log", log[:size])
	dev.Write("image", string(image))
	dev.Wait()
	take(bed, archive)
	before := packBytes(t, bed)

	var middle time.Time
	var imageThen string
	for i := range *edits {
		if i == *edits/2 {
			middle, imageThen = time.Now(), string(image)
		}
		text, offsets := noise(byte(4+i), page), make([]int64, blocks)
		for block := range offsets {
			offsets[block] = int64(block<<22 + (i*37+block)%1024*page)
			copy(image[offsets[block]:], text)
		}
		dev.Append("log", log[size+i*line:][:line])
		dev.Patch("image", text, offsets...)
		dev.Wait()
	}
	written, added := *edits*(line+blocks*page), take(bed, archive).Added
	t.Logf("%d bytes were written. The packs grew by %d, and the backup by %d", written, packBytes(t, bed)-before, added)
	require.Less(t, added, 10*written)
	backups(t, "verify", archive).OK()

	bed.Shutdown(dev.Name)
	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	comeBack(t, bed, dev)
	bed.RunAdmin("gc", "--grace", "0s").OK()
	bed.RunAdmin("fsck").OK()
	rewindAsAdministrator(t, bed, middle)
	dev.Wait()
	require.True(t, dev.Read("log") == log[:size+*edits/2*line])
	require.True(t, dev.Read("image") == imageThen)
	for _, revision := range dev.History("log") {
		require.True(t, dev.Run("cat", dev.Path("log"), "--revision", revision.Revision).OK() == log[:revision.Size])
	}
}
