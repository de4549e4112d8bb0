package files_test

import (
	"compress/gzip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

const (
	cutPicture    = "\x89PNG\r\n\x1a\n\x00\x00\x00\x08IDATnew "
	restOfPicture = "pelssum.\x00\x00\x00\x00IEND\xaeB`\x82"
	oldPicture    = "\x89PNG\r\n\x1a\n\x00\x00\x00\x08IDATold " + restOfPicture
)

// markOn returns the reason on a name's last revision.
func (s *servers) markOn(name string) string {
	for _, r := range slices.Backward(s.revisions()) {
		if string(r.Place.Name) == name {
			return r.Doubt.GetReason()
		}
	}
	s.t.Fatalf("%s has no revision", name)
	return ""
}

func withPicture(s *servers) (a, b *member) {
	a, b = s.join("a"), s.join("b")
	b.write("pic", oldPicture)
	settle(b, a)
	return a, b
}

var waysToReplace = map[string]func(a, b *member, with string){
	"in place":      func(a, _ *member, with string) { a.write("pic", with) },
	"with an fsync": func(a, _ *member, with string) { a.open("pic", overwrite).write(with).sync().close() },
	"in a crash": func(a, _ *member, with string) {
		a.open("pic", overwrite).write(with).sync().closeDuplicate()
		a.crash()
	},
	"by rename": func(a, _ *member, with string) { a.replace("pic", with) },
	"renamed while open": func(a, _ *member, with string) {
		f := a.open("new", overwrite).write(with)
		a.rename("new", "pic")
		f.close()
	},
	"renamed as it is released": func(a, _ *member, with string) {
		f := a.open("new", overwrite).write(with).closeDuplicate()
		var release sync.WaitGroup
		release.Go(f.close)
		a.rename("new", "pic")
		release.Wait()
	},
	"by a colleague's file": func(a, b *member, with string) {
		b.write("new", with)
		settle(b, a)
		a.rename("new", "pic")
	},
	"renamed after a restart": func(a, _ *member, with string) {
		a.write("new", with)
		a.startAgain()
		a.rename("new", "pic")
	},
	"by exchange": func(a, _ *member, with string) {
		a.write("pic.tmp", with)
		require.NoError(a.t, a.tryRename("pic", "pic.tmp", files.Exchange))
		a.remove("pic.tmp")
	},
	"unlink and create": func(a, _ *member, with string) { a.remove("pic"); a.write("pic", with) },
	"after a backup":    func(a, _ *member, with string) { a.rename("pic", "pic~"); a.write("pic", with) },
	"by two renames": func(a, _ *member, with string) {
		a.write("pic@", with)
		a.rename("pic", "pic1")
		a.rename("pic@", "pic")
	},
	"by a link": func(a, _ *member, with string) {
		a.write("new", with)
		a.remove("pic")
		require.NoError(a.t, a.tryLink("new", "pic"))
	},
	"emptied, read and opened again": func(a, _ *member, with string) {
		a.write("pic", "")
		a.read("pic")
		a.program().open("pic", os.O_RDWR|os.O_TRUNC).write(with).close()
	},
	"emptied first": func(a, _ *member, with string) {
		a.write("pic", "")
		time.Sleep(time.Minute)
		a.open("pic", os.O_WRONLY|os.O_APPEND).write(with).close()
	},
}

func TestACutFileReplacesNoWholeOne(t *testing.T) {
	finish := func(a *member) { a.program().open("pic", os.O_WRONLY|os.O_APPEND).write(restOfPicture).close() }
	for way, replace := range waysToReplace {
		for sequel, then := range map[string]struct {
			act  func(a *member)
			want string
		}{
			"finished": {finish, cutPicture + restOfPicture},
			"finished in steps, after a crash": {func(a *member) {
				a.crash()
				a.program().open("pic", os.O_RDWR).atEnd().write(restOfPicture[:2]).close()
				a.wait()
				a.program().open("pic", os.O_RDWR).atEnd().write(restOfPicture[2:]).close()
			}, cutPicture + restOfPicture},
			"read and finished": {func(a *member) {
				p := a.program()
				p.read("pic")
				p.open("pic", os.O_WRONLY|os.O_APPEND).write(restOfPicture).close()
			}, cutPicture + restOfPicture},
			"saved anew": {func(a *member) { a.replace("pic", cutPicture+restOfPicture) }, cutPicture + restOfPicture},
			"accepted":   {func(a *member) { require.NoError(a.t, a.Accept("shared/pic")) }, cutPicture},
			"discarded":  {func(a *member) { require.NoError(a.t, a.Discard("shared/pic")) }, oldPicture},
		} {
			t.Run(way+"/"+sequel, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := withPicture(s)
					replace(a, b, cutPicture)
					settle(a, b)
					require.Equal(t, oldPicture, b.read("pic"))
					require.Equal(t, cutPicture, a.read("pic"))
					require.Equal(t, 1, a.Status().Held)
					then.act(a)
					settle(a, b)
					require.Equal(t, then.want, a.read("pic"))
					require.Equal(t, then.want, b.read("pic"))
					require.Equal(t, then.want == cutPicture, slices.Contains(s.story(), "pic="+cutPicture))
					require.Empty(t, s.markOn("pic"))
				})
			})
		}
	}
}

func TestAWholeFileOrOneOfAnotherFormatReplacesAnother(t *testing.T) {
	for way, replace := range waysToReplace {
		t.Run(way, func(t *testing.T) {
			for _, with := range []string{cutPicture + restOfPicture, "text"} {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := withPicture(s)
					replace(a, b, with)
					require.Equal(t, with, requireSame(a, b)["pic"])
					require.Empty(t, s.markOn("pic"))
				})
			}
		})
	}
}

func TestAFileOnDemandThatIsTruncatedIsHeld(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("pic", cutPicture[:8]+"\x00\x90\x00\x04IDAT"+noise(1, 9<<20)+restOfPicture)
		a.wait()
		_, err := a.Evict("shared/pic", nil)
		require.NoError(t, err)
		require.NoError(t, a.setAttr("pic", files.Change{Size: new(int64(8 << 20))}))
		a.wait()
		require.Equal(t, 1, a.Status().Held)
		require.Len(t, s.revisions(), 1)
	})
}

func TestAReleaseDoesNotWaitForAnArchiveToBeInflated(t *testing.T) {
	var archive strings.Builder
	w := gzip.NewWriter(&archive)
	_, _ = w.Write([]byte(noise(1, 1<<20)))
	require.NoError(t, w.Close())
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("logs.gz", archive.String())
		require.Equal(t, 1, a.Status().Open)
		a.write("DONE", "ok")
		a.write("logs.gz", archive.String()[:1<<19])
		a.wait()
		require.True(t, slices.Equal([]string{"logs.gz=" + archive.String(), "DONE=ok"}, s.story()))
		require.Equal(t, 1, a.Status().Held)
	})
}

func TestACutFileThatSpoilsNothingIsMarked(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("claimed", "")
		a.write("cut", cutPicture+"p")
		a.wait()
		for _, name := range strings.Fields("new claimed cut .#download pic.001") {
			a.write(name, cutPicture)
		}
		a.wait()
		require.NotContains(t, a.problemPaths(), ".#download")
		a.rename(".#download", "download")
		a.wait()
		for _, name := range strings.Fields("new claimed cut download") {
			require.Contains(t, s.markOn(name), "lacks the end that every PNG", name)
		}
		require.Empty(t, s.markOn("pic.001"))
		require.Zero(t, a.Status().Held)
	})
}

func TestRoomThatWasNeverFilledReplacesNoWholeFile(t *testing.T) {
	for way, replace := range waysToReplace {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withPicture(s)
				zeros := string(make([]byte, 5000))
				a.write("disk", "of no known format")
				a.write("disk", zeros)
				replace(a, b, zeros)
				settle(a, b)
				require.Equal(t, oldPicture, b.read("pic"))
				require.Equal(t, zeros, b.read("disk"))
				require.Equal(t, 1, a.Status().Held)
				a.program().open("pic", os.O_RDWR).write(oldPicture).close()
				settle(a, b)
				require.Equal(t, oldPicture+zeros[len(oldPicture):], b.read("pic"))
			})
		})
	}
}
