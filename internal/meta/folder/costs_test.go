package folder

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/folder/undo"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestAQuestionAboutLittleIsAnsweredWithLittle(t *testing.T) {
	w := newWorld(t)
	w.put("notes")
	w.put("frames")
	old := w.put("notes/todo", "good")
	for i := range 50 {
		w.apply(w.write(w.at("notes/todo"), fmt.Sprint(i)))
		w.put(fmt.Sprint("frames/", i), "frame")
	}
	for request, want := range map[*wire.HistoryRequest]int{
		{Last: 3}:                                    3,
		{Last: 3, Path: []byte("notes")}:             3,
		{Last: 3, File: old.File}:                    4,
		{Last: 3, AfterSeq: 90}:                      len(w.log) - 90,
		{Sought: [][]byte{w.content("torn").Hashes}}: 0,
		{Sought: [][]byte{w.content("torn").Hashes, old.Content.Hashes}}: len(w.log),
	} {
		request.Folder = testFolder
		reply, err := History(w.View(), request)
		require.NoError(t, err)
		require.Len(t, reply.Revisions, want, "%v", request)
	}

	touched := view{w.View(), testFolder}.touchedIn(undo.Scope{}, []byte("notes"), Effort{Files: 3, Revisions: 1000})
	require.Len(t, touched.files, 3, "the file and both directories")
}

// A device asks so after a lost index, about a file that is torn to nothing.
func TestAQuestionAboutAnEmptyFileIsAnsweredWithLittle(t *testing.T) {
	w := newWorld(t)
	for i := range 50 {
		w.put(fmt.Sprint(i), "frame")
	}
	reply, err := History(w.View(), &wire.HistoryRequest{Folder: testFolder, Sought: [][]byte{nil}})
	require.NoError(t, err)
	if len(reply.Revisions) > 0 {
		err = fmt.Errorf("%d unrelated revisions came", len(reply.Revisions))
	}
	known.Fails(t, "unrelated revisions", err)
}
