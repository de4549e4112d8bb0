package e2e

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

var clipMiB = flag.Int("clip-mib", 13, "the size of the file in the tests that count a device's bytes")

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// carried returns the most content that either device's link carries for some work.
func carried(t *testing.T, bed *testbed.Bed, what string, work func()) (most int) {
	count := func(n int) int {
		var status struct {
			Sent     int `json:"sent_bytes"`
			Received int `json:"received_bytes"`
		}
		bed.Device(n).Run("status", "--json").JSON(&status)
		return status.Sent + status.Received
	}
	bed.Sync()
	before := []int{count(1), count(2)}
	work()
	bed.Sync()
	most = max(count(1)-before[0], count(2)-before[1])
	t.Logf("%s: %d bytes", what, most)
	return most
}

func runIn(t *testing.T, d testbed.Device, script string) {
	cmd := exec.Command("bash", "-ec", `cd "$0"; `+script, d.Path("."))
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestAnInsertionCostsEachLinkLittleMoreThanItsOwnBytes(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	a, b, clip := bed.Device(1), bed.Device(2), noise(0, *clipMiB<<20)
	a.Write("clip", string(clip))
	for what, edit := range map[string]func(title []byte){
		"saved over": func(title []byte) {
			clip = slices.Concat(clip[:100], title, clip[100:])
			a.Write("clip", string(clip))
		},
		"by a temporary file": func(title []byte) {
			clip = slices.Concat(title, []byte(a.Read("clip")))
			a.Write("clip.tmp", string(clip))
			require.NoError(t, os.Rename(a.Path("clip.tmp"), a.Path("clip")))
		},
		"in place": func(title []byte) {
			file, err := os.OpenFile(a.Path("clip"), os.O_WRONLY, 0)
			require.NoError(t, err)
			clip = slices.Concat(title, clip)
			_, err = file.Write(clip)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		},
		"cut, while paused": func([]byte) {
			a.Run("pause").OK()
			clip = slices.Delete(clip, 1000, 1_000_001)
			a.Write("clip", string(clip))
			a.Run("resume").OK()
		},
	} {
		require.Less(t, carried(t, bed, what, func() { edit(noise(byte(len(what)), 2048)) }), len(clip)/100, what)
		require.True(t, bytes.Equal(clip, []byte(b.Read("clip"))), what)
	}
}

func TestEditsInPlaceCostTheirPages(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	a, b, image := bed.Device(1), bed.Device(2), noise(0, 44<<20)
	a.Write("image", string(image))
	edit := func(d testbed.Device, seed byte, offsets ...int) {
		file, err := os.OpenFile(d.Path("image"), os.O_WRONLY, 0)
		require.NoError(t, err)
		for _, offset := range offsets {
			copy(image[offset:], noise(seed, 4096))
			_, err = file.WriteAt(image[offset:][:4096], int64(offset))
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
	var everyBlock []int
	for offset := 8192; offset < len(image); offset += 4 << 20 {
		everyBlock = append(everyBlock, offset)
	}
	require.Less(t, carried(t, bed, "in every block", func() { edit(a, 1, everyBlock...) }), 1<<20)
	require.True(t, bytes.Equal(image, []byte(b.Read("image"))))

	a.Write("log", string(image[:8<<20-100]))
	require.Less(t, carried(t, bed, "an append that ends a block", func() { runIn(t, a, "(head -c 200 /dev/urandom; sleep 0.5) >> log") }), 1<<20)

	b.Run("evict", b.Path("image")).OK()
	require.Less(t, carried(t, bed, "on demand", func() {
		for i := range byte(4) {
			edit(b, 2+i, 4096*int(i))
			b.Wait()
		}
	}), 5<<20, "the one block that has to be hashed comes down")
	require.True(t, bytes.Equal(image, []byte(a.Read("image"))))
}

func TestAMistakenImportCanBeWithdrawn(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	a := bed.Device(1)
	require.Less(t, carried(t, bed, "withdrawn", func() {
		a.Run("pause").OK()
		runIn(t, a, "mkdir wrong; for i in a b c; do head -c 5M /dev/urandom > wrong/$i; sync wrong/$i; done")
		a.Write("wrong/kept", "moved out")
		require.NotZero(t, a.Run("discard", a.Path("wrong")).Code, "it is still there")
		runIn(t, a, "mv wrong/kept .; rm -r wrong")
		a.Run("discard", a.Path("wrong")).OK()
		a.Run("resume").OK()
	}), 1<<20)
	require.Equal(t, "moved out", bed.Device(2).Read("kept"))
	var aside []struct{}
	a.Run("quarantine", "list", "--json").JSON(&aside)
	require.Len(t, aside, 3)
}

func TestAnInsertionIntoACopyOrBeforeARestartCostsLittleToo(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	a, clip := bed.Device(1), noise(0, 8<<20)
	a.Write("clip", string(clip))
	for what, edit := range map[string]func(){
		"into a copy": func() { a.Write("copy", "title"+a.Read("clip")) },
		"before a restart": func() {
			a.Run("pause").OK()
			a.Write("clip", "another title"+string(clip))
			bed.Shutdown(a.Name)
			bed.Restart(a.Name)
			soon(t, "it runs", func() bool { return a.Run("resume").Code == 0 })
		},
	} {
		bed.Shutdown(a.Name) // Its counts then begin at zero, as after the restart.
		bed.Restart(a.Name)
		var fault error
		if most := carried(t, bed, what, edit); most > len(clip)/2 {
			fault = fmt.Errorf("%s, it travelled whole", what)
		}
		known.Fails(t, "travelled whole", fault)
	}
}

func TestACopyOrAMoveToAnotherFolderCarriesNoContent(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	addScratch(bed, t)
	a, b := bed.Device(1), bed.Device(2)
	files := [][]byte{noise(1, 300_000), noise(2, 2<<20), noise(3, 4<<20+1000)}
	for name, transfer := range map[string]func(){
		"copied": func() { runIn(t, a, "cp -r job ../scratch/copied") },
		"moved":  func() { runIn(t, a, "mv job ../scratch/moved") },
		"unseen": func() {
			b.Run("pause").OK()
			runIn(t, a, "mv job ../scratch/unseen")
			a.Wait()
			b.Run("resume").OK()
		},
	} {
		require.NoError(t, os.MkdirAll(a.Path("job"), 0o755))
		for i, data := range files {
			data[0]++
			data[len(data)-1]++
			a.Write(fmt.Sprint("job/", i), string(data))
		}
		require.Less(t, carried(t, bed, name, transfer), 1000, name)
		for i, data := range files {
			require.True(t, bytes.Equal(data, []byte(b.Read(fmt.Sprintf("../scratch/%s/%d", name, i)))), name)
		}
	}
}

func TestACopyOfAFileOnDemandToAnotherFolderCarriesOnlyWhatIsRead(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	addScratch(bed, t)
	a, b, clip := bed.Device(1), bed.Device(2), noise(0, 9<<20)
	a.Run("evict", a.Path(".")).OK()
	b.Write("clip", string(clip))
	require.Less(t, carried(t, bed, "a copy", func() { runIn(t, a, "cp clip ../scratch") }), len(clip)*3/2)
	require.True(t, bytes.Equal(clip, []byte(b.Read("../scratch/clip"))))
}

func TestReadsOnDemandFetchAtMostTwiceTheirBytes(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	a, b, clip := bed.Device(1), bed.Device(2), noise(0, *clipMiB<<20)
	b.Run("evict", b.Path(".")).OK()
	a.Write("clip", string(clip))
	const each = 64 << 10
	offsets := []int{len(clip) - each, 5_000_001, 2 << 20, 8<<20 - each/2, 10_000_000}
	require.LessOrEqual(t, carried(t, bed, "five reads of 64 KiB", func() {
		file, err := os.Open(b.Path("clip"))
		require.NoError(t, err)
		defer file.Close()
		for _, at := range offsets {
			got := make([]byte, each)
			_, err = file.ReadAt(got, int64(at))
			require.NoError(t, err)
			require.True(t, bytes.Equal(clip[at:at+each], got))
		}
	}), 2*each*len(offsets))
	require.Less(t, carried(t, bed, "all of it", func() { require.True(t, bytes.Equal(clip, []byte(b.Read("clip")))) }), len(clip)*21/20)
}
