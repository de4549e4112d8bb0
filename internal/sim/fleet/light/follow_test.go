package light

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/sim/check"
	"vouch/internal/sim/fleet/gauge"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

// unanswered returns a device whose commits and fetches never end.
func unanswered(t *testing.T) *Device {
	authority, err := identity.NewAuthority(time.Now())
	require.NoError(t, err)
	credentials, err := authority.Issue(identity.Device, "laptop", time.Now())
	require.NoError(t, err)
	d := New(t.Context(), Config{
		Dialer: rpc.Dialer{Credentials: credentials}, Folders: []*Folder{{}}, Blocks: new(Blocks), Gauge: new(gauge.Gauge), Recorder: new(check.Recorder),
	})
	d.SetFolders([]*wire.Grant{{Permission: wire.Permission_WRITE}})
	d.downloads.Online = func() bool { return false }
	d.SetConnected(true)
	return d
}

// colleagues returns the update for a colleague's change, in a folder of one file. An "unfetched" save comes without its content.
func colleagues(change string, last *wire.Revision) *wire.Update {
	r := last.CloneVT()
	r.Seq++
	r.Parent, r.Id = last.Id, fmt.Appendf(nil, "%*d", wire.IDSize, r.Seq)
	update, hash := &wire.Update{Revisions: []*wire.Revision{r}}, wire.Sum(r.Id)
	switch change {
	case "save", "revive":
		r.Deleted = false
		update.Blocks = []*wire.Block{blockcodec.Encode(hash, r.Id)}
		fallthrough
	case "unfetched":
		r.ContentId, r.Content = r.Id, &wire.Content{Size: wire.IDSize, Hashes: hash[:]}
	case "move":
		r.Place = placeOf("theirs")
	case "delete":
		r.Deleted = true
	}
	return update
}

func shownBy(d *Device) (seqs []uint32) {
	for _, s := range d.Recorder.Take().Folder(0).Sightings {
		if s.Step == check.Shown || s.Step == check.Delivered {
			seqs = append(seqs, s.Seq)
		}
	}
	return seqs
}

// Capitals are this device's changes. TestWhatShowsBeneathChangesThatHaveNotLost has a real core's answers.
func TestWhatShowsBeneathQueuedChangesIsAsOnARealDevice(t *testing.T) {
	own := map[string]workload.Kind{"SAVE": workload.Replace, "MOVE": workload.Rename, "TOUCH": workload.Touch, "DELETE": workload.Delete}
	for changes, want := range map[string][]uint32{
		"SAVE touch touch":                         {1, 2, 3},
		"SAVE move touch":                          {1, 2, 3},
		"SAVE touch save":                          {1, 2, 3},
		"TOUCH touch":                              {1, 2},
		"MOVE touch move":                          {1, 2, 3},
		"MOVE save touch":                          {1, 2, 3},
		"MOVE save SAVE touch":                     {1, 2, 3},
		"SAVE delete":                              {1},
		"SAVE delete revive":                       {1, 3},
		"MOVE delete":                              {1, 2},
		"SAVE DELETE delete":                       {1, 2},
		"MOVE delete revive":                       {1, 2, 3},
		"DELETE delete revive":                     {1, 2, 3},
		"SAVE CREATE move":                         {1, 2},
		"MOVE SAVE unfetched unfetched SAVE fetch": {1, 3},
		"DELETE touch":                             {1},
		"SAVE unfetched touch":                     {1},
		"MOVE unfetched touch":                     {1},
	} {
		t.Run(changes, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d, last := unanswered(t), &wire.Revision{File: 7, Device: "colleague", Place: placeOf("doc")}
				name := "doc"
				for change := range strings.FieldsSeq("save " + changes) {
					switch kind, isOwn := own[change]; {
					case isOwn:
						save := workload.Save{Kind: kind, Name: name, NewName: "mine", Content: workload.Content{Size: 100}}
						d.Save(save, d.Recorder.Now())
						name = save.Target()
					case change == "CREATE":
						d.Save(workload.Save{Kind: workload.Create, Name: "theirs", Content: workload.Content{Size: 200}}, d.Recorder.Now())
					case change == "fetch":
						d.download(t.Context(), d.members[0].locals[last.File], fetch.NewInline([]*wire.Block{blockcodec.Encode(wire.Sum(last.Id), last.Id)}))
					default:
						update := colleagues(change, last)
						require.NoError(t, d.Learn(update))
						last = update.Revisions[0]
					}
					time.Sleep(check.Deadline)
				}
				require.Equal(t, want, shownBy(d))
			})
		})
	}
}

func TestATouchInASnapshotDoesNotShowWhileASaveHidesItsContent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, first := unanswered(t), colleagues("save", &wire.Revision{File: 7, Place: placeOf("doc")})
		require.NoError(t, d.Learn(first))
		d.Save(workload.Save{Kind: workload.Replace, Name: "doc", Content: workload.Content{Size: 100}}, d.Recorder.Now())
		synctest.Wait()
		d.SetFolders(nil) // A save that cannot be sent does not give way.
		skipped := colleagues("save", first.Revisions[0]).Revisions[0]
		d.Folders[0].learn(skipped) // As another device of the process would.
		touched := colleagues("touch", skipped).Revisions
		require.NoError(t, d.LearnSnapshot(0, func([]byte) (*wire.SnapshotReply, error) {
			return &wire.SnapshotReply{Revisions: touched, Cursor: touched[0].Cursor()}, nil
		}))
		require.Equal(t, []uint32{1}, shownBy(d))
	})
}

// The checker excuses a save that missed its file only if it knows that the name was taken away.
func TestARenameRecordsTheNameThatItTakesAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := unanswered(t)
		require.NoError(t, d.Learn(colleagues("save", &wire.Revision{File: 7, Place: placeOf("doc")})))
		d.Save(workload.Save{Kind: workload.Rename, Name: "doc", NewName: "mine"}, d.Recorder.Now())
		synctest.Wait()
		require.Len(t, d.unsaved, 1)
		for save := range d.unsaved {
			require.Equal(t, [2]string{"doc", "mine"}, [2]string{save.From, save.Name})
		}
	})
}

func TestADownloadThatOutlastsItsFileDoesNotShowTheDeletionAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, first := unanswered(t), colleagues("save", &wire.Revision{File: 7, Device: "colleague", Place: placeOf("doc")})
		require.NoError(t, d.Learn(first))
		d.Save(workload.Save{Kind: workload.Touch, Name: "doc"}, d.Recorder.Now())
		time.Sleep(check.Deadline)
		last := first.Revisions[0]
		learn := func(change string) *wire.Update {
			update := colleagues(change, last)
			last = update.Revisions[0]
			require.NoError(t, d.Learn(update))
			return update
		}
		learn("unfetched")
		queued := d.members[0].locals[last.File]
		learn("delete")
		d.download(t.Context(), queued, fetch.NewInline(learn("revive").Blocks))
		require.Equal(t, []uint32{1, 3, 4}, shownBy(d))
	})
}
