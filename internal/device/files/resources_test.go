package files_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/store/content"
	"vouch/internal/sim/faultdisk"
)

func TestALackOfResourcesIsNoEvidence(t *testing.T) {
	for _, lack := range []faultdisk.Failure{
		{Calls: faultdisk.Lookups, Err: syscall.EMFILE}, {Calls: faultdisk.Lookups, Err: syscall.ENFILE}, {Calls: faultdisk.Reads, Err: syscall.ENOMEM},
	} {
		t.Run(lack.Err.Error(), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				want := tree{"sent": "sent", "unsent": noise(1, 300_000)}
				a.write("sent", want["sent"])
				time.Sleep(time.Minute)
				a.disconnect()
				a.open("unsent", overwrite).write(want["unsent"]).sync().close()
				time.Sleep(time.Minute)
				lack.Under = "store" // The rest of the disk works, as it does beside a bad sector.
				a.disk.Fail(lack)
				_, err := a.tryRead("sent")
				require.Error(t, err)
				a.connect()
				require.Equal(t, "sent", a.read("sent"))
				report, _ := a.Scrub(t.Context(), nil)
				require.Len(t, report.Damaged, 2, "the scrub says what it could not check")
				for range 3 { // Longer than a bad sector is waited for, without the cost of every retry.
					time.Sleep(2 * time.Second)
					a.disconnect()
					time.Sleep(content.UnreadablePatience)
					a.connect()
				}
				require.NotContains(t, fmt.Sprint(a.Status().Problems), "damaged")
				a.disk.Heal()
				require.Equal(t, want, requireSame(a, b))
				a.requireNothingSetAside()
				require.Zero(t, a.Status().Repaired)
			})
		})
	}
}

func TestFilesHeldOpenDoNotStarveTheClient(t *testing.T) {
	const descriptors = 32
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		for i := range 2 * descriptors {
			b.write(fmt.Sprint("read", i), fmt.Sprint(i))
		}
		settle(b, a)
		a.stop()
		a.disk.LimitDescriptors(descriptors)
		var err error
		a.fs = a.disk.Boot()
		a.Core, err = files.Open(files.Config{Disk: a.fs, Remote: a, Device: a.name, Descriptors: descriptors})
		require.NoError(t, err)
		a.connect()
		var held []*openFile
		for i := range 2 * descriptors {
			reader := a.open(fmt.Sprint("read", i), os.O_RDONLY)
			text, err := reader.readAll()
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(i), text)
			held = append(held, reader, a.open(fmt.Sprint("written", i), overwrite).write(text).sync())
		}
		b.write("theirs", "theirs")
		a.write("mine", "mine")
		settle(a, b)
		require.Equal(t, "theirs", a.read("theirs"))
		require.Equal(t, "mine", b.read("mine"))
		for _, file := range held {
			file.close()
		}
		require.Len(t, requireSame(a, b), 4*descriptors+2)
		a.requireNothingSetAside()
	})
}
