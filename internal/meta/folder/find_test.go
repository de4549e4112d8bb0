package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAFileIsFoundByAnyPathThatItHasHad(t *testing.T) {
	w := newWorld(t)
	w.put("shots")
	w.put("shots/old")
	w.put("shots/old/Draft.txt", "1")
	w.put("shots/old/plate.exr", "2")
	w.put("shots/plate.exr", "3")
	w.apply(w.write(w.at("shots/old/Draft.txt"), "4"))
	w.apply(w.move(w.at("shots/old/Draft.txt"), w.place("final.txt")))
	w.apply(w.move(w.at("shots/old"), w.place("new")))
	w.remove("shots/plate.exr")
	w.purge(w.apply(w.move(w.put("secret", "5"), w.place("renamed"))).File)
	for text, want := range map[string][]string{
		"draft": {"final.txt"}, "shots/old/draft.txt": {"final.txt"}, "ts/old/pl": {"new/plate.exr"}, "new/plate": {"new/plate.exr"},
		"late": {"new/plate.exr", "shots/plate.exr"}, "shots/plate": {"shots/plate.exr"}, "shots/ld/plate": nil, "old/late": nil, "secret": nil,
	} {
		var found []string
		for request := (&wire.FindRequest{Folder: testFolder, Text: text}); ; {
			reply, err := Find(w.View(), request)
			require.NoError(t, err)
			for _, path := range reply.Paths {
				found = append(found, string(path))
			}
			if request.Page = reply.NextPage; len(request.Page) == 0 {
				break
			}
		}
		require.Equal(t, want, found, text)
	}
}
