package files_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// queueInBackup makes changes offline, and returns a function that stops the member and brings back that queue.
func (m *member) queueInBackup(change func()) (rollBack func()) {
	m.wait()
	m.disconnect()
	change()
	time.Sleep(time.Minute)
	var backups []*faultdisk.Snapshot
	for _, directory := range []string{"index", "drafts"} { // The journal would still hold those saves if the disk had been too full to tidy.
		backup, err := m.disk.Snapshot(directory)
		require.NoError(m.t, err)
		backups = append(backups, backup)
	}
	return func() {
		m.stop()
		for _, backup := range backups {
			require.NoError(m.t, m.disk.Restore(backup))
		}
	}
}

// connectWithoutUploads connects a member whose uploads all stay out until it disconnects.
func (m *member) connectWithoutUploads() {
	m.holdUploads = true
	m.connect()
}

func (m *member) resumeUploads() {
	m.disconnect()
	m.holdUploads = false
	m.connect()
}

func TestAStaleQueueShowsNothingThatWasReplaced(t *testing.T) {
	large := noise(1, 2*megabyte)
	for name, later := range map[string]func(b *member){
		"edited":  func(b *member) { b.write("doc", "newer") },
		"moved":   func(b *member) { b.rename("doc", "moved") },
		"deleted": func(b *member) { b.remove("doc") },
	} {
		for _, permission := range []wire.Permission{wire.Permission_WRITE, wire.Permission_READ} {
			if name == "moved" && permission == wire.Permission_READ {
				continue // A reader's queued save keeps its name.
			}
			t.Run(name+" "+permission.String(), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("A"), s.join("B")
					a.write("doc", "first")
					rollBack := a.queueInBackup(func() { a.write("doc", large) })
					a.connect()
					settle(a, b)
					rollBack()
					later(b)
					b.wait()

					a.start()
					a.permission = permission
					a.connectWithoutUploads()
					require.Equal(t, brief(b.tree()), brief(a.tree()))
					a.permission = wire.Permission_WRITE
					a.resumeUploads()
					require.LessOrEqual(t, len(requireSame(a, b)), 1)
					require.NoError(t, a.Audit())
				})
			})
		}
	}
}

func TestAStaleQueueThatCannotBeSentYetShowsTheNewestSave(t *testing.T) {
	large := noise(1, 2*megabyte)
	for name, c := range map[string]struct {
		file      string
		later     func(b *member)
		shown     string
		conflicts int
	}{
		"nothing else happened": {"doc", func(*member) {}, large, 0},
		"a touch":               {"doc", touchDoc, large, 0},
		"an edit":               {"doc", func(b *member) { b.rewrite("doc", "newer") }, "newer", 1},
		"a rival":               {"new", func(b *member) { b.write("new", "newer") }, "newer", 1},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("A"), s.join("B")
				a.write("doc", "first")
				settle(a, b)
				touchDoc(b)
				b.wait()
				rollBack := a.queueInBackup(func() { a.write(c.file, large) })
				a.write("forgotten", "")
				a.remove("forgotten")
				rollBack()
				c.later(b)
				b.wait()

				a.start()
				a.connectWithoutUploads()
				require.Equal(t, briefly(c.shown), briefly(a.read(c.file)))
				a.resumeUploads()
				require.Contains(t, contents(requireSame(a, b)), large)
				require.Equal(t, c.conflicts, a.Status().Conflicts)
				require.Empty(t, a.Status().Problems)
				require.NoError(t, a.Audit())
			})
		})
	}
}

func TestAStaleQueueDoesNotKeepANameThatIsAnotherFilesNow(t *testing.T) {
	large := noise(1, 2*megabyte)
	// Each runs once the first save of "new" is on the servers, and a second cannot be sent.
	for name, c := range map[string]struct {
		raced bool
		later func(b *member)
		shown string
	}{
		"it lost a race":                {true, func(*member) {}, "theirs"},
		"to a file that is gone":        {true, func(b *member) { b.remove("new") }, ""},
		"it was moved, and one created": {false, func(b *member) { b.rename("new", "moved"); b.wait(); b.write("new", "theirs") }, "theirs"},
		"it was moved, and one moved":   {false, func(b *member) { b.rename("new", "moved"); b.wait(); b.rename("other", "new") }, "other"},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("A"), s.join("B")
				a.write("other", "other")
				rollBack := a.queueInBackup(func() {
					a.write("new", "first")
					a.write("new", large)
				})
				if c.raced {
					b.write("new", "theirs")
					b.wait()
				}
				a.connectWithoutUploads()
				time.Sleep(time.Minute)
				rollBack()
				b.wait()
				c.later(b)
				b.wait()
				a.start()
				a.connectWithoutUploads()
				require.Equal(t, briefly(c.shown), briefly(a.tree()["new"]))
				a.resumeUploads()
				require.Contains(t, contents(requireSame(a, b)), large)
				require.NoError(t, a.Audit())
			})
		})
	}
}

func TestATouchOfAnEarlierQueuedSaveDoesNotHideTheLastOne(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, large := s.join("A"), s.join("B"), noise(1, 2*megabyte)
		a.write("doc", "first")
		rollBack := a.queueInBackup(func() {
			a.write("doc", "second")
			touchDoc(a)
			a.write("doc", large)
		})
		a.connectWithoutUploads()
		time.Sleep(time.Minute)
		b.wait()
		touchDoc(b)
		b.wait()
		rollBack()
		a.start()
		a.connectWithoutUploads()
		require.Equal(t, briefly(large), briefly(a.read("doc")))
		a.resumeUploads()
		require.Len(t, requireSame(a, b), 1)
	})
}

func touchDoc(m *member) {
	now := time.Now()
	require.NoError(m.t, m.setAttr("doc", files.Change{Mtime: &now}))
}

func TestOnAFullDiskAStaleIndexDoesNotVouchForItsOwnLastSave(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write("doc", "first")
		a.wait()
		a.disconnect()
		a.write("doc", "second")
		backup, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		a.write("doc", "the third")
		a.stop()
		require.NoError(t, a.disk.Restore(backup))
		a.disk.Fill(0)
		a.start()
		_, err = a.tryOpen("doc", os.O_RDONLY)
		require.ErrorIs(t, err, syscall.EIO)
	})
}

func TestARebuildGoesOnOnceTheServersAskForAnOldOpsBytes(t *testing.T) {
	for range 20 { // The answer takes a moment in most.
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.disconnect()
			a.write("doc", noise(1, 2*megabyte))
			time.Sleep(time.Minute)
			backup, err := a.disk.Snapshot("index")
			require.NoError(t, err)
			a.mkdir("later")
			time.Sleep(time.Minute)
			require.NoError(t, a.disk.Restore(backup))
			a.stop()
			a.start()
			time.Sleep(time.Minute)
			a.holdUploads = true
			a.connect()
			time.Sleep(100 * time.Millisecond)
			require.NotContains(t, fmt.Sprint(a.Status().Problems), "out of date")
		})
	}
}

func TestAnUploadThatNeedsARepairDoesNotHoldUpTheRebuildThatItWaitsFor(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.disconnect()
		a.write("rotten", noise(1, 2*megabyte))
		a.write("gone", "its bytes")
		time.Sleep(time.Minute)
		backup, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		a.holdUploads = true
		a.connect()
		time.Sleep(time.Minute)
		a.scrub() // The journal forgets the small save.
		a.flipBit("rotten", 0)
		require.NoError(t, a.disk.Restore(backup))
		a.stop()
		clear(s.blocks) // So both old ops are asked for their bytes.
		a.holdUploads = false
		a.start()
		a.connect()
		time.Sleep(3 * time.Second)
		require.NotContains(t, fmt.Sprint(a.Status().Problems), "Until the servers can be reached")
	})
}
