package files_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

const rottenAt = 5 * 4096

func patched(text string, offset int, patch string) string {
	return text[:offset] + patch + text[offset+len(patch):]
}

func (m *member) patchDoc(offset int64, text string) {
	m.t.Helper()
	m.open("doc", os.O_RDWR).seek(offset).write(text).sync().close()
}

// contents lists what each revision after the first holds, briefly.
func (s *servers) contents() (all []string) {
	for _, r := range s.revisions()[1:] {
		all = append(all, briefly(s.text(r.Content)))
	}
	return all
}

func briefly(text string) string { return brief(tree{"": text})[""] }

func TestEverySaveMadeOfflineOnTopOfRotIsItsOwnRevision(t *testing.T) {
	interruptions := map[string]func(m *member){
		"running":   func(*member) {},
		"settled":   func(*member) { time.Sleep(time.Minute) },
		"restarted": func(m *member) { m.stop(); m.start() },
		"power cut": func(m *member) { m.cutPower(faultdisk.LoseEverything); m.start() },
	}
	for _, size := range []int{40_000, 400_000, wire.BlockSize + 40_000} {
		first := patched(noise(1, size), 10, "first")
		for next, c := range map[string]struct {
			do   func(m *member)
			want []string
		}{
			"edited":    {func(m *member) { m.patchDoc(9000, "second") }, []string{patched(first, 9000, "second")}},
			"mended":    {func(m *member) { m.patchDoc(rottenAt, noise(2, 4096)) }, []string{patched(first, rottenAt, noise(2, 4096))}},
			"appended":  {func(m *member) { m.patchDoc(int64(size), "more") }, []string{first + "more"}},
			"rewritten": {func(m *member) { m.open("doc", overwrite).write("new").sync().close() }, []string{"new"}},
			"replaced":  {func(m *member) { m.replace("doc", "new"); time.Sleep(time.Second) }, []string{"new"}},
			"deleted":   {func(m *member) { m.remove("doc"); time.Sleep(time.Second) }, []string{""}},
			"torn":      {func(m *member) { m.open("doc", os.O_RDWR).write("torn").die() }, nil},
		} {
			for how, interrupt := range interruptions {
				if size > wire.BlockSize && how != "power cut" {
					continue
				}
				t.Run(next+"/"+how, func(t *testing.T) {
					t.Parallel()
					inBubble(t, func(t *testing.T, s *servers) {
						a := s.join("a")
						a.write("doc", noise(1, size))
						a.wait()
						a.disconnect()
						a.flipBit("doc", rottenAt)
						a.patchDoc(10, "first")
						interrupt(a)
						c.do(a)
						interrupt(a)
						a.connect()
						requireSame(a, s.join("b"))
						want := []string{briefly(first)}
						for _, text := range c.want {
							want = append(want, briefly(text))
						}
						require.Equal(t, want, s.contents())
						require.NoError(t, a.Audit())
					})
				})
			}
		}
	}
}

func TestAHeldEditOutlivesTheUnhashedSaveBeneathIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, text := s.join("a"), noise(1, 400_000)
		a.write("doc", text)
		a.wait()
		a.disconnect()
		a.flipBit("doc", rottenAt)
		a.patchDoc(10, "first")
		a.open("doc", os.O_RDWR).seek(9000).write("held").sync().die()
		a.connect()
		a.wait()
		time.Sleep(time.Minute)
		_, err := a.Scrub(t.Context(), nil) // It rewrites the journal, without the first save.
		require.NoError(t, err)
		a.stop()
		a.start()
		require.Equal(t, briefly(patched(patched(text, 10, "first"), 9000, "held")), briefly(a.read("doc")))
	})
}

func TestASaveOnRotThatNobodyCanRepairIsKept(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "sent")
		a.wait()
		a.disconnect()
		a.write("doc", noise(1, 400_000))
		time.Sleep(time.Minute)
		a.flipBit("doc", rottenAt)
		a.patchDoc(10, "an edit")
		require.Contains(t, fmt.Sprint(a.Status().Problems), "cannot be sent yet") // The damage itself may be listed too.
		a.connect()
		require.Equal(t, tree{"doc": "sent"}, requireSame(a, s.join("b")))
		require.Contains(t, strings.Join(a.quarantined(), ""), "an edit")
	})
}

// A gateway that lacks a block asks every member for it, the one that wants it too.
func TestADeviceDoesNotWaitForItselfToSupplyABlock(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, text := s.join("a"), noise(1, 400_000)
		a.write("doc", text)
		a.wait()
		a.flipBit("doc", rottenAt)
		a.beforeFetch = func(hash wire.Hash) {
			data, has := a.LocalBlock(folderID, hash)
			assert.True(t, !has || wire.Sum(data) == hash) // A second repair may find the first one done.
		}
		require.Equal(t, briefly(text), briefly(a.read("doc")))
	})
}

func TestASaveSentJustAfterItWasHashedIsKnownAsSentAfterAPowerCut(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", noise(1, 400_000))
		time.Sleep(time.Minute)
		a.disconnect()
		a.flipBit("doc", rottenAt)
		a.open("doc", os.O_RDWR).write("never synced").close()
		a.open("doc", overwrite).write("next").sync().close()
		synctest.Wait()
		a.connect()
		time.Sleep(10 * time.Millisecond)
		require.Len(t, s.revisions(), 3)
		a.cutPower(faultdisk.LoseEverything)
		a.comeBack()
		a.write("doc", "last")
		require.Equal(t, tree{"doc": "last"}, requireSame(a))
		require.Len(t, a.quarantined(), 1, "only the rot")
	})
}

func TestAStaleIndexDoesNotTakeASentSaveForLostBecauseItLacksItsHashes(t *testing.T) {
	resumeBehindAnUnhashedSave(t, (*member).comeBack)
}

func TestASentSaveThatTheLogBringsLateDoesNotBeatTheNext(t *testing.T) {
	resumeBehindAnUnhashedSave(t, func(a *member) {
		a.logDelay, a.putDelay = 5*time.Second, 20*time.Second
		a.comeBack()
	})
}

func resumeBehindAnUnhashedSave(t *testing.T, comeBack func(*member)) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, first, last := s.join("a"), noise(1, 400_000), noise(2, 2*megabyte)
		a.write("doc", first)
		a.wait()
		a.disconnect()
		a.flipBit("doc", rottenAt)
		a.patchDoc(10, "first")
		a.write("doc", last)
		time.Sleep(time.Minute)
		backup, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		a.connectWithoutUploads()
		time.Sleep(time.Minute)
		require.Equal(t, []string{briefly(patched(first, 10, "first"))}, s.contents())
		a.stop()
		require.NoError(t, a.disk.Restore(backup))
		a.holdUploads = false
		comeBack(a)
		require.Equal(t, brief(tree{"doc": last}), brief(requireSame(a)))
		require.NoError(t, a.Audit())
	})
}
