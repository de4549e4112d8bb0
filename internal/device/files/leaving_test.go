package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/outbox"
	"vouch/internal/wire"
)

func (s *servers) hasBlock(text string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.blocks[wire.Sum([]byte(text))] != nil
}

func TestBlocksLeaveEarlyOnlyIfNothingMayYetKeepTheirFile(t *testing.T) {
	block := noise(1, wire.BlockSize)
	for name, c := range map[string]struct {
		open   func(a *member) *openFile
		leaves bool
	}{
		"an ordinary name":    {func(a *member) *openFile { return a.open("film.mov", overwrite) }, true},
		"a synced file by cp": {func(a *member) *openFile { return a.tool("cp").open("synced", overwrite) }, true},
		"rsync's name":        {open: func(a *member) *openFile { return a.open(".all.dump.a8Kq2z", overwrite) }},
		"a download":          {open: func(a *member) *openFile { return a.open("1234.download", overwrite) }},
		"a longer name":       {open: func(a *member) *openFile { return a.open("all.dump.filepart", overwrite) }},
		"tar":                 {open: func(a *member) *openFile { return a.tool("tar").open("film.mov", overwrite) }},
		"rules in the making": {open: func(a *member) *openFile {
			a.t.Cleanup(a.open(rulesName, os.O_WRONLY|os.O_APPEND).write("#").close)
			return a.open("film.mov", overwrite)
		}},
		"mkdtemp": {open: func(a *member) *openFile {
			a.mkdir("tmpk2j_x8qa")
			return a.open("tmpk2j_x8qa/out", overwrite)
		}},
		"a rewrite": {open: func(a *member) *openFile {
			sort := a.tool("sort")
			sort.read("old.dump")
			return sort.open("sorted", overwrite)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write(rulesName, "*.dump\n")
				a.write("old.dump", "secret")
				a.write("synced", "work")
				time.Sleep(time.Minute)
				f := c.open(a).write(block).write(block).write("end")
				time.Sleep(time.Second)
				require.Equal(t, c.leaves, s.hasBlock(block))
				f.close()
				time.Sleep(time.Minute)
				require.True(t, s.hasBlock(block), "a file that nothing has kept syncs")
			})
		})
	}
}

func TestAnUploadIsWithdrawnOnceItsFileStays(t *testing.T) {
	text := noise(1, 2*wire.BlockSize+1)
	for name, keep := range map[string]func(a *member){
		"a rule": func(a *member) { a.write(rulesName, "private/\nfilm\n") },
		"a move": func(a *member) { a.rename("film", "private/film") },
	} {
		for _, state := range []string{"open", "saved"} {
			t.Run(name+"/"+state, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a := s.join("a")
					a.write(rulesName, "private/\n")
					a.mkdir("private")
					time.Sleep(time.Minute)
					a.hangUp() // The test is the sender.
					f := a.open("film", overwrite).write(text)
					if state == "saved" {
						f.close()
					} else {
						defer f.close()
					}
					var upload *outbox.Upload
					for upload == nil || upload.IsEarly() != (state == "open") {
						var err error
						upload, err = a.NextUpload(t.Context())
						require.NoError(t, err)
					}
					require.True(t, upload.Permit())
					keep(a)
					require.False(t, upload.Permit())
				})
			})
		}
	}
}
