package files_test

import (
	"context"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/files/hosted"
	"vouch/internal/device/files/hosted/steps"
	"vouch/internal/sim/faultdisk"
)

// share is a hosted device, and the calls that its Samba makes at the top of the folder.
type share struct {
	notes *atomic.Value // Each start has its own, since a dead host's timers go on.
	*member
	mount      *hosted.FileSystem
	smbd       files.Process
	top        files.Node
	disconnect func()
}

func (s *servers) host(name string) *share {
	h := &share{member: s.join(name), notes: new(atomic.Value)}
	h.notes.Store([]byte(nil))
	h.stop()
	h.boot()
	return h
}

func (h *share) boot() {
	var err error
	h.Core, err = files.Open(files.Config{
		Disk: h.disk.Boot(), Remote: h.member, Processes: hosted.Processes{Processes: editors{&h.servers.editors}}, Device: h.name, Random: h.servers.newRandom(), Boot: hosted.Boot,
	})
	require.NoError(h.t, err)
	h.connect()
	notes := new(atomic.Value)
	notes.Store(h.notes.Load())
	h.notes = notes
	h.mount, h.smbd = hosted.New(hosted.Config{Core: h.Core, Kernel: editors{}, Device: h.name, Overwrites: hosted.Notes{
		Load: func() ([]byte, error) { return notes.Load().([]byte), nil }, Store: func(data []byte) error { notes.Store(data); return nil },
	}}), newProcess()
	h.disconnect = h.mount.Connect(h.smbd)
	top, err := h.Resolve(h.Subscriptions()[0].Name)
	require.NoError(h.t, err)
	h.top = top.Node
}

func (h *share) find(name string) (files.Node, error) {
	attr, _, err := h.mount.LookupFor(h.smbd, h.top, name, false)
	return attr.Node, err
}

type sharedFile struct {
	*share
	node   files.Node
	handle files.Handle
}

func (h *share) open(name string, flags int) sharedFile {
	if node, err := h.find(name); err == nil {
		handle, err := h.mount.OpenFile(h.smbd, node, flags)
		require.NoError(h.t, err)
		return sharedFile{h, node, handle}
	}
	attr, handle, err := h.mount.Create(h.smbd, h.top, name, flags|os.O_CREATE, 0o644)
	require.NoError(h.t, err)
	return sharedFile{h, attr.Node, handle}
}

func (h *share) edit(name string) sharedFile { return h.open(name, os.O_RDWR) }

func (f sharedFile) resize(size int64) sharedFile {
	_, err := f.mount.SetAttr(context.Background(), f.smbd, f.node, files.Change{Size: &size, Handle: f.handle})
	require.NoError(f.t, err)
	return f
}

func (f sharedFile) put(offset int, text string) sharedFile {
	require.NoError(f.t, f.mount.Write(context.Background(), f.smbd, f.handle, []byte(text), int64(offset)))
	return f
}

func (f sharedFile) sync() sharedFile {
	require.NoError(f.t, f.mount.Sync(f.handle))
	return f
}

func (f sharedFile) abandon() {
	require.NoError(f.t, f.mount.Flush(f.handle, files.Closer{Process: f.smbd}))
	f.mount.Release(f.handle)
}

func (f sharedFile) close() {
	require.NoError(f.t, f.mount.Order(f.handle, hosted.OrderClose))
	f.abandon()
}

func (h *share) move(from, to string) {
	_, err := h.find(from)
	require.NoError(h.t, err)
	if to == "" {
		require.NoError(h.t, h.mount.Unlink(h.smbd, h.top, from))
	} else {
		require.NoError(h.t, h.mount.Rename(h.smbd, h.top, from, h.top, to, files.Replace))
	}
}

func TestWhatAShareSends(t *testing.T) {
	const old = "the old text"
	page := strings.Repeat("p", 4096)
	for name, story := range map[string]struct {
		do    func(*share)
		sent  []string
		held  int
		doubt string
	}{
		"a whole save":              {do: func(h *share) { h.edit("doc").resize(0).put(0, old+"!").close() }, sent: []string{"doc=" + old + "!"}},
		"a shorter one":             {do: func(h *share) { h.edit("doc").resize(0).put(0, "new").close() }, sent: []string{"doc=new"}, doubt: "shorter"},
		"a shorter one, fsynced":    {do: func(h *share) { h.edit("doc").resize(0).put(0, "new").sync().close() }, sent: []string{"doc=new"}},
		"fsynced, and never closed": {do: func(h *share) { h.edit("doc").resize(0).put(0, "new").sync().abandon() }, held: 1},
		"a declared length":         {do: func(h *share) { h.edit("doc").resize(0).resize(4).put(2, "cd").put(0, "ab").close() }, sent: []string{"doc=abcd"}},
		"one that is not filled":    {do: func(h *share) { h.edit("new").resize(4).put(2, "cd").close() }, held: 1},
		"one that is filled later": {do: func(h *share) {
			h.edit("new").resize(4).close()
			h.edit("new").put(0, "ab").close()
			h.edit("new").put(2, "cd").close()
		}, sent: []string{"new=abcd"}},
		"one that is declared beside its writer": {do: func(h *share) {
			writer, sizer := h.edit("new"), h.edit("new").resize(4)
			writer.put(0, "ab")
			sizer.close()
			writer.put(2, "cd").close()
		}, sent: []string{"new=abcd"}},
		"a sparse file": {do: func(h *share) { h.edit("new").put(1, "a").resize(3).close() }, sent: []string{"new=\x00a\x00"}},
		"resumed twice, out of order": {do: func(h *share) {
			h.edit("new").put(2, "cd").abandon()
			h.edit("new").put(4, "ef").abandon()
			h.edit("new").put(0, "abcd").close()
		}, sent: []string{"new=abcdef"}, doubt: "resumed"},
		"resumed with a gap": {do: func(h *share) {
			h.edit("new").put(0, "ab").abandon()
			h.edit("new").put(4, "ef").sync().close()
		}, held: 1},
		"a stump that is only patched": {do: func(h *share) {
			h.edit("new").put(0, "ab").abandon()
			h.edit("new").put(0, "A").close()
		}, held: 1},
		"saved again before the lost link is noticed": {do: func(h *share) {
			lost := h.edit("doc").resize(0).put(0, "half")
			h.edit("doc").resize(0).put(0, old+"!").close()
			lost.abandon()
		}, sent: []string{"doc=" + old + "!"}},
		"resumed after a kill": {do: func(h *share) {
			h.edit("doc").resize(0).put(0, page)
			h.kill()
			h.boot()
			h.edit("doc").put(len(page), "end").close()
		}, sent: []string{"doc=" + page + "end"}, doubt: "resumed"},
		"resumed after a kill, past a write that never came": {do: func(h *share) {
			h.edit("doc").resize(0).put(len(page), page)
			h.kill()
			h.boot()
			h.edit("doc").put(2*len(page), "end").close()
		}, held: 1},
		"resumed after a power cut took its first half": {do: func(h *share) {
			h.edit("doc").resize(0).put(0, "new")
			h.cutPower(faultdisk.LoseEverything)
			h.boot()
			h.edit("doc").put(3, " end").close()
		}, held: 1},
		"resumed after a discard": {do: func(h *share) {
			h.edit("doc").resize(0).put(0, "new").abandon()
			require.NoError(h.t, h.Discard(h.Subscriptions()[0].Name+"/doc"))
			h.edit("doc").put(3, " end").close()
		}, held: 1},
		"a backup, after Finder has read its own file": {do: func(h *share) {
			h.edit(".DS_Store").put(0, "view").close()
			h.open(".DS_Store", os.O_RDONLY).close()
			h.edit("doc.bak").put(0, "kept").close()
		}, sent: []string{"doc.bak=kept"}},
		"a slow save by rename": {do: func(h *share) {
			h.edit("A.tmp").put(0, "new").close()
			time.Sleep(time.Minute)
			h.move("doc", "B.tmp")
			time.Sleep(steps.Patience / 2)
			h.move("A.tmp", "doc")
			h.move("B.tmp", "")
		}, sent: []string{"doc=new"}},
		"one that a crash cuts": {do: func(h *share) {
			h.edit("A.tmp").put(0, "new").close()
			h.move("doc", "B.tmp")
			h.kill()
			h.boot()
		}},
		"one that is given up": {do: func(h *share) {
			h.move("doc", "B.tmp")
			h.move("B.tmp", "doc")
		}},
		"a person's move": {do: func(h *share) {
			h.edit("A.tmp").close()
			h.move("doc", "plan")
			h.disconnect()
		}, sent: []string{"plan=" + old}},
		"a person's deletion, beside a temporary file": {do: func(h *share) {
			h.edit("A.tmp").close()
			h.move("doc", "")
			_, err := h.find("doc")
			require.ErrorIs(h.t, err, syscall.ENOENT)
		}, sent: []string{"-doc"}},
		"one that a marker follows": {do: func(h *share) {
			h.edit("A.tmp").close()
			h.move("doc", "")
			h.edit("done").put(0, "yes").close()
		}, sent: []string{"-doc", "done=yes"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				h := s.host("mac")
				h.edit("doc").put(0, old).sync().close()
				h.wait()
				story.do(h)
				time.Sleep(steps.Patience + time.Second)
				h.wait()
				require.Equal(t, append([]string{"doc=" + old}, story.sent...), s.story())
				require.Equal(t, story.held, h.Status().Held)
				reason := s.revisions()[len(story.sent)].Doubt.GetReason()
				require.True(t, strings.Contains(reason, story.doubt) && (reason == "") == (story.doubt == ""), reason)
			})
		})
	}
}

func TestAShareKnowsItsMachineIsStaleAfterTheHostRestarts(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		h, colleague := s.host("mac"), s.join("ben")
		colleague.write("doc", "base")
		settle(colleague, h.member)
		h.open("doc", os.O_RDONLY).close()
		h.stop()
		h.boot()
		colleague.write("doc", "ben's")
		settle(colleague, h.member)
		h.edit("doc").resize(0).put(0, "stale").close()
		settle(h.member, colleague)
		require.Equal(t, "ben's", colleague.read("doc"))
		require.Equal(t, 1, colleague.Status().Conflicts)
	})
}

func TestNoRestOfASaveSpreadsAfterAPowerCutInARunOfOverwrites(t *testing.T) {
	const old = "the old text"
	for name, story := range map[string]struct {
		before func(*share)
		isCut  bool // The run is.
	}{
		"within the run":          {func(h *share) { h.edit("doc").resize(0).put(0, "new") }, true},
		"whose notes are damaged": {func(h *share) { h.edit("doc").resize(0).put(0, "new"); h.notes.Store([]byte("{")) }, true},
		"that outlasts the run":   {func(h *share) { h.edit("doc").resize(0).put(0, "new"); time.Sleep(2100 * time.Millisecond) }, false},
		"whose link was lost":     {func(h *share) { h.edit("doc").resize(0).put(0, "new").abandon(); time.Sleep(2100 * time.Millisecond) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				h, names := s.host("mac"), []string{"1", "2", "3", "4", "5", "doc", "whole", "patched"}
				for _, name := range names {
					h.edit(name).put(0, old).sync().close()
				}
				h.wait()
				time.Sleep(time.Minute)
				for _, name := range names[:5] {
					h.edit(name).resize(0).put(0, old+"!").close()
				}
				h.wait()
				story.before(h)
				h.cutPower(faultdisk.LoseEverything)
				h.boot()
				h.stop()
				h.boot()
				time.Sleep(time.Minute)
				sent := len(s.story())
				h.edit("doc").put(3, " end").close()
				h.edit("whole").resize(0).put(0, old+"!").close()
				h.wait()
				h.edit("whole").put(0, "T").close()
				want, held := []string{"whole=" + old + "!", "whole=The old text!"}, 1
				if !story.isCut { // The draft has lasted, and is resumed.
					h.edit("patched").put(0, "T").close()
					want, held = []string{"doc=new end", want[0], want[1], "patched=The old text"}, 0
				}
				time.Sleep(time.Minute)
				require.Equal(t, want, s.story()[sent:])
				require.Equal(t, held, h.Status().Held)
			})
		})
	}
}
