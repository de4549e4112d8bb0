package folder

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

// browse returns the path that is found and those that are listed, a page for each.
func (w *world) browse(request *wire.BrowseRequest) (paths []string) {
	for request.Folder, request.Limit = testFolder, 1; ; {
		reply, err := Browse(w.View(), request)
		if err != nil {
			return nil
		} else if paths == nil {
			paths = []string{string(reply.Found.Path)}
		}
		for _, listed := range reply.Listed {
			paths = append(paths, string(listed.Path))
		}
		if request.Page = reply.NextPage; request.Page == nil {
			return paths
		}
	}
}

func TestBrowsingStaysUnderItsRoot(t *testing.T) {
	w := newWorld(t)
	root, sub, outside := w.put("out").File, w.put("out/sub").File, w.put("private", "1").File
	for _, name := range []string{"out/gone", "out/gone", "out/a"} {
		w.put(name, "2")
		w.remove(name)
	}
	w.put("out/a", "3")
	w.purge(w.put("out/purged", "4").File)
	require.Equal(t, []string{"", "a", "sub"}, w.browse(&wire.BrowseRequest{Root: root, List: wire.BrowseRequest_CHILDREN}))
	require.Equal(t, []string{"", "gone"}, w.browse(&wire.BrowseRequest{Root: root, List: wire.BrowseRequest_DELETED}))
	require.Equal(t, []string{"sub"}, w.browse(&wire.BrowseRequest{Root: root, Path: []byte("sub/x/y"), Nearest: true}))
	require.Equal(t, []string{"sub"}, w.browse(&wire.BrowseRequest{Root: root, File: sub}))
	w.apply(w.move(w.at("out/sub"), w.place("sub")))
	for _, request := range []*wire.BrowseRequest{{File: sub}, {File: outside}, {File: wire.RootDirectory}, {Path: []byte("../private")}, {Path: []byte("gone")}} {
		request.Root = root
		require.Nil(t, w.browse(request), request)
	}
}

func TestConflictsAndDoubtsAreListedUntilSettled(t *testing.T) {
	w := newWorld(t)
	unsettled := func() []string {
		return w.browse(&wire.BrowseRequest{Root: wire.RootDirectory, List: wire.BrowseRequest_UNSETTLED})[1:]
	}
	w.listDoubts()
	first := w.put("a", "1")
	doubted := w.write(first, "2")
	doubted.Doubt = &wire.Doubt{Reason: "cut"}
	w.apply(doubted)
	w.do("dev2", w.write(first, "3"), wire.Outcome_CONFLICT_COPY)
	require.Len(t, unsettled(), 2)
	w.remove(unsettled()[0])
	require.Equal(t, []string{"a"}, unsettled())
	w.apply(w.write(w.at("a"), "4"))
	require.Empty(t, unsettled())
}

func (w *world) listDoubts() (commands int) {
	for more := true; more; commands++ {
		more = w.Apply(&wire.ShardCommand{ListDoubts: testFolder}).More
	}
	return commands
}

func TestDoubtsOfAnEarlierFormatAreListedToo(t *testing.T) {
	w := newWorld(t)
	w.Format = formats.DoubtLists - 1
	mark := func(name string) {
		op := w.write(w.put(name, "1"), "2")
		op.Doubt = &wire.Doubt{Reason: "cut"}
		w.apply(op)
	}
	mark("early")
	mark("settled")
	for i := range searchedEntries {
		w.put(fmt.Sprint(i), "1")
	}
	mark("late")
	w.apply(w.write(w.at("settled"), "3"))
	w.Format = formats.DoubtLists
	request := &wire.BrowseRequest{Folder: testFolder, Root: wire.RootDirectory, List: wire.BrowseRequest_UNSETTLED}
	_, err := Browse(w.View(), request)
	require.ErrorIs(t, err, ErrDoubtsUnlisted)
	require.Equal(t, 2, w.listDoubts())
	require.ElementsMatch(t, []string{"", "early", "late"}, w.browse(request))
}

func TestAFixedRevisionIsFoundUntilItIsPurged(t *testing.T) {
	w := newWorld(t)
	first, other := w.put("a", "1"), w.put("b", "1")
	w.apply(w.write(first, "2"))
	w.remove("a")
	require.Equal(t, []string{""}, w.browse(&wire.BrowseRequest{Root: first.File, Revision: first.Id}))
	require.Equal(t, []string{"a"}, w.browse(&wire.BrowseRequest{Root: wire.RootDirectory, Revision: first.Id}))
	require.Nil(t, w.browse(&wire.BrowseRequest{Root: first.File, Revision: other.Id}))
	w.purge(first.File)
	require.Nil(t, w.browse(&wire.BrowseRequest{Root: first.File, Revision: first.Id}))
}
