package files_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

// ways are how a program saves a document that it holds.
var ways = map[string]func(editor *member, name, text string){
	"over it": (*member).write,
	"appending": func(editor *member, name, text string) {
		editor.open(name, os.O_WRONLY|os.O_APPEND).write(text).close()
	},
	"by a rename": (*member).replace,
	"slowly": func(editor *member, name, text string) {
		editor.write(name+".new", text)
		time.Sleep(time.Second)
		editor.rename(name+".new", name)
	},
	"moving it away": func(editor *member, name, text string) { editor.rename(name, name+"~"); editor.write(name, text) },
	"deleting it":    func(editor *member, name, text string) { editor.remove(name); editor.write(name, text) },
}

func TestAnIgnoredFileStaysWhenASyncedOneTakesItsName(t *testing.T) {
	for way, save := range ways {
		for event, happen := range map[string]func(*member){"nothing": func(*member) {}, "restart": (*member).startAgain} {
			t.Run(way+"/"+event, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := withSecrets(s)
					editor := newEditor()
					a.as(editor).read("passwords")
					b.write(rulesName, "other\n")
					time.Sleep(time.Minute)
					b.write("passwords", "template")
					settle(b, a)
					happen(a)
					for _, text := range []string{"secret 2", "secret 3"} {
						save(a.as(editor), "passwords", text)
						requireNoLeak(a, b)
						require.Contains(t, strings.Join(contents(a.tree()), " "), text)
						require.Equal(t, "template", b.read("passwords"))
						require.Equal(t, "template", a.read("passwords"))
					}

					a.as(editor).write("passwords", a.as(editor).read("passwords")+" 2")
					settle(a, b)
					require.Equal(t, "template 2", b.read("passwords"))
				})
			})
		}
	}
}

func TestAnIgnoredFileStaysWhenAnotherWriterOfItIsKilled(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		service := a.open("passwords", os.O_RDWR)
		a.open("passwords", overwrite).write("half").die()
		a.TakeBack("shared/passwords")
		service.seek(6).write(" 2").close()
		requireNoLeak(a, b)
		require.Contains(t, contents(a.tree()), "secret 2")
		require.Len(t, b.tree(), 2)
	})
}

func TestTheLosingSaveOfASyncedFileLeavesWhateverTheRulesSay(t *testing.T) {
	for name, prepare := range map[string]func(a *member){
		"a later rule": func(a *member) { a.write(rulesName, "*.psd\n") },
		"a link in an ignored directory": func(a *member) {
			a.write(rulesName, "snapshots/\n")
			a.mkdir("snapshots")
			require.NoError(a.t, a.tryLink("a.psd", "snapshots/a.psd"))
		},
	} {
		for race, win := range map[string]func(*member){"saved": func(b *member) { b.write("a.psd", "theirs") }, "deleted": func(b *member) { b.remove("a.psd") }} {
			t.Run(name+"/"+race, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					a.write("a.psd", "base")
					a.wait()
					prepare(a)
					settle(a, b)
					f := a.open("a.psd", os.O_RDWR)
					win(b)
					settle(b, a)
					f.write("a day of work").sync().close()
					settle(a, b)
					require.Contains(t, contents(b.tree()), "a day of work")
					require.Equal(t, race == "saved", slices.Contains(contents(b.tree()), "theirs"))
					require.NoError(t, a.Audit())
				})
			})
		}
	}
}

func TestALinkToAnIgnoredFileStays(t *testing.T) {
	link := func(a *member, from, to string) { require.NoError(a.t, a.tryLink(from, to)) }
	for name, use := range map[string]func(a *member){
		"beside it":             func(a *member) { link(a, "passwords", "copy") },
		"out of a directory":    func(a *member) { link(a, "private/pay", "pay"); a.child().remove("private") },
		"renamed":               func(a *member) { link(a, "passwords", "x.tmp"); a.rename("x.tmp", "copy") },
		"over a synced file":    func(a *member) { link(a, "passwords", "Cu1b2c3d"); a.rename("Cu1b2c3d", "doc") },
		"after a deleted file":  func(a *member) { a.remove("doc"); link(a, "passwords", "doc") },
		"of a working name":     func(a *member) { a.write("x.tmp", "secret"); link(a, "x.tmp", "x.tmp.1") },
		"to an editor's backup": func(a *member) { a.write("private/pay~", "secret"); link(a, "private/pay~", "pay~") },
		"or a backup":           func(a *member) { a.rename("passwords", "passwords.bak") },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				b.write("doc", "work")
				b.write("passwords.bak", "work")
				settle(b, a)
				use(a.as(newEditor()))
				requireNoLeak(a, b)
				require.Equal(t, 1, a.Status().Unshared)
			})
		})
	}
}

func TestAnIgnoredFileAtRestStaysWhateverWordsItsNameHas(t *testing.T) {
	for way, use := range map[string]func(a *member, name string){
		"put aside": func(a *member, name string) { a.rename(name, name+".2027") },
		"linked":    func(a *member, name string) { require.NoError(a.t, a.tryLink(name, "copy")) },
		"made again once its rule has gone": func(a *member, name string) {
			a.write(rulesName, rulesText)
			time.Sleep(time.Minute)
			a.remove(name)
			a.write(name, "secret")
		},
	} {
		for _, name := range []string{".env.staging", "temp-keys.json"} {
			t.Run(way+"/"+name, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := withSecrets(s)
					a.write(rulesName, rulesText+name+"\n")
					a.write(name, "secret")
					use(a, name)
					requireNoLeak(a, b)
					require.Equal(t, 1, a.Status().Unshared)
				})
			})
		}
	}
}

// lookUp is the kernel's part in an open.
func (m *member) lookUp(name string) *member {
	require.NoError(m.t, m.in(name, func(directory files.Node, base string) error { m.NoteLookup(m.process, directory, base); return nil }))
	return m
}

func TestAWriteThroughAnIgnoredLinkToASyncedFileIsHeld(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		a.write("doc", "work")
		a.wait()
		require.NoError(t, a.tryLink("doc", "link.key"))
		editor := a.program()
		editor.lookUp("link.key").lookUp("doc").write("doc", "more work")
		editor.lookUp("link.key").open("link.key", os.O_WRONLY|os.O_APPEND).write(" secret").sync().close()
		editor.lookUp("doc").open("doc", os.O_WRONLY|os.O_APPEND).write(" and more").close()
		a.wait()
		a.startAgain()
		requireNoLeak(a, b)
		require.Equal(t, "more work", b.read("doc"))
		require.Equal(t, []string{"doc"}, a.problemPaths())
		require.NoError(t, a.Accept("shared/doc"))
		settle(a, b)
		require.Equal(t, "more work secret and more", b.read("doc"))
		require.NotContains(t, b.tree(), "link.key")
	})
}

func TestAWriteThroughAnIgnoredLinkToAFileThatHasYetToLeaveIsHeld(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		a.write("doc", "")
		require.NoError(t, a.tryLink("doc", "link.key"))
		found, err := a.Resolve("shared/doc")
		require.NoError(t, err)
		a.program().lookUp("link.key").write("link.key", "secret")
		a.Forget(found.Node, 1)
		time.Sleep(time.Minute)
		requireNoLeak(a, b)
		require.Equal(t, []string{"doc"}, a.problemPaths())
	})
}

func TestAnEditorsPrivateTextReachesNoLinkOfTheFileThatTookItsName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		editor := a.as(newEditor())
		text := editor.read("passwords")
		b.write(rulesName, "other\n")
		time.Sleep(time.Minute)
		b.write("passwords", "theirs")
		settle(b, a)
		require.NoError(t, a.tryLink("passwords", "link"))
		settle(a, b)
		editor.write("passwords", text)
		time.Sleep(time.Minute)
		requireNoLeak(a, b)
		require.Equal(t, "theirs", b.read("link"))
	})
}

func TestAProgramThatRenamesByALinkStillSaves(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		a.write("object.tmp", "work")
		require.NoError(t, a.tryLink("object.tmp", "object"))
		a.remove("object.tmp")
		settle(a, b)
		require.Equal(t, "work", b.read("object"))
	})
}

func TestTheTemporaryFileOfARewriteStays(t *testing.T) {
	for _, name := range []string{"rewrite.tmp", "tmp", "temp.json", "project/out.new", "passwords.4711"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := withSecrets(s)
			a.write(rulesName, withoutTemporaries)
			time.Sleep(time.Minute)
			shell := a.as(newEditor())
			f, cat := shell.open(name, overwrite), shell.child()
			text := cat.read("passwords")
			require.NoError(t, a.Write(t.Context(), cat.process, f.handle, []byte(text), 0))
			require.NoError(t, a.Flush(f.handle, files.Closer{Process: cat.process}))
			f.seek(6).write(" 2").close()
			requireNoLeak(a, b)
			require.Equal(t, 1, a.Status().Unshared, name)
			a.rename(name, "passwords")
			cat.write("index.tmpl", "1")
			cat.write("staging.yml", "2")
			cat.write("passwords-2", "4")
			cat.write("project/passwords.2", "5")
			cat.write("result.tmp", "3")
			cat.rename("result.tmp", "result")
			requireNoLeak(a, b)
			require.Subset(t, contents(b.tree()), []string{"1", "2", "3", "4", "5"})
			require.Empty(t, a.Status().Problems, name)
		})
	}
}

func TestAMatchingFileThatAnotherProgramMakesAfterADeletionStays(t *testing.T) {
	for name, clear := range map[string]func(*member){
		"deleted":    func(a *member) { a.remove(".env") },
		"moved away": func(a *member) { a.rename(".env", "example") },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write(".env", "template")
				require.NoError(t, a.Accept("shared/.env"))
				a.wait()
				a.write(rulesName, ".env\n")
				editor := a.as(newEditor())
				for way, save := range ways {
					save(editor, ".env", way)
					settle(a, b)
					require.Contains(t, b.read(".env"), way)
				}
				clear(a)
				a.write(".env", "secret")
				requireNoLeak(a, b)
				require.NotContains(t, b.tree(), ".env")
			})
		})
	}
}

func TestATreeThatComesBackFromAnIgnoredNameSyncsAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write(rulesName, "*.bak\n")
		b.mkdir("textures")
		b.mkdir("textures/wood")
		for _, name := range []string{"textures/stone", "textures/wood/oak", "textures/wood/elm"} {
			b.write(name, name)
		}
		settle(b, a)
		want := b.tree()
		a.rename("textures", "textures.bak")
		a.rename("textures.bak", "textures")
		require.Equal(t, want, requireSame(a, b))

		a.rename("textures", "textures.bak")
		a.write("textures.bak/new", "secret")
		a.write("textures.bak/wood/elm", "secret")
		a.startAgain()
		a.rename("textures.bak", "textures")
		requireNoLeak(a, b)
		delete(want, "textures/wood/elm")
		require.Equal(t, want, b.tree())
		require.Equal(t, []string{"textures/new", "textures/wood/elm"}, a.problemPaths())
	})
}

func TestALinkOverASyncedFileKeepsItsPlace(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		a.write("app", "old")
		a.wait()
		require.NoError(t, a.tryLink("private/pay", "Cu1b2c3d"))
		a.rename("Cu1b2c3d", "app")
		requireNoLeak(a, b)
		require.Equal(t, "secret", a.read("app"))
		require.Equal(t, []string{"app", "app"}, a.problemPaths())
		require.NoError(t, a.Accept("shared/app"))
		settle(a, b)
		require.Equal(t, "secret", b.read("app"))
	})
}

func TestOneProgramsLinkAndUnlinkIsAMove(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		mailer := a.as(newEditor())
		mailer.write("private/mail", "work")
		require.NoError(t, mailer.tryLink("private/mail", "mail"))
		mailer.remove("private/mail")
		settle(a, b)
		require.Equal(t, "work", b.read("mail"))
		require.Empty(t, a.Status().Problems)
	})
}

func TestAMatchingFileThatIsEditedThroughABackupGoesOnSyncing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("f.csv", "1")
		a.wait()
		a.write(rulesName, "*.csv\n")
		a.rename("f.csv", "f.csv.bak")
		a.write("f.csv", a.read("f.csv.bak")+"2")
		a.remove("f.csv.bak")
		settle(a, b)
		require.Equal(t, "12", b.read("f.csv"))
		require.Equal(t, []string{"f.csv"}, a.problemPaths(), "it left before its rule")
	})
}
