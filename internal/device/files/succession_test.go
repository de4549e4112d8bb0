package files_test

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/timings"
	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

// withhold makes the download of some content fail until the result is called.
func (s *servers) withhold(text string) (release func()) {
	hash := wire.Sum([]byte(text))
	set := func(data []byte) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.blocks[hash] = data
	}
	set(nil)
	return func() { set([]byte(text)) }
}

// names lists a tree without reading it.
func (m *member) names(directory string) (all []string) {
	for _, e := range m.list(directory) {
		if all = append(all, path.Join(directory, e.Name)); e.Attr.Mode.IsDir() {
			all = append(all, m.names(path.Join(directory, e.Name))...)
		}
	}
	return all
}

// keptNames lists the files of a tree that a later one has too.
func keptNames(before, after tree) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(before)), func(name string) bool { return after[name] == "" || before[name] == "/" })
}

func TestANameStaysWhileItsNextFileDownloads(t *testing.T) {
	theirs := noise(1, wire.MaxSmallBytes+1)
	for name, change := range map[string]func(a, b *member){
		"both create it": func(a, b *member) {
			a.write("new", "mine")
			b.write("new", theirs)
		},
		"both create it in a new directory": func(a, b *member) {
			for m, text := range map[*member]string{a: "mine", b: theirs} {
				m.mkdir("d")
				m.write("d/new", text)
			}
		},
		"a move loses it": func(a, b *member) {
			a.rename("log", "new")
			b.write("new", theirs)
		},
		"a directory loses it": func(a, b *member) {
			a.mkdir("new")
			b.write("new", theirs)
		},
		"an ignored file has it": func(a, b *member) {
			a.write(".vouchignore", "new\n")
			a.write("new", "mine")
			b.write("new", theirs)
		},
		"it is deleted and made anew": func(_, b *member) {
			b.remove("log")
			b.wait()
			b.write("log", theirs)
		},
		"it is edited and moved": func(_, b *member) {
			b.write("log", theirs)
			b.rename("log", "new")
		},
		"it is moved and edited": func(_, b *member) {
			b.rename("log", "new")
			b.wait()
			b.write("new", theirs)
		},
		"files rotate after an edit": func(_, b *member) {
			b.write("log", theirs)
			b.rename("log.1", "log.2")
			b.wait()
			b.rename("log", "log.1")
		},
		"files rotate": func(_, b *member) {
			b.rename("log.1", "log.2")
			b.wait()
			b.rename("log", "log.1")
			b.wait()
			b.write("log", theirs)
		},
	} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restart ", restart), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					b.write("log", "newer")
					b.write("log.1", "older")
					settle(b, a)
					a.disconnect()
					change(a, b)
					b.wait()
					s.squash()
					before, release := a.tree(), s.withhold(theirs)
					a.connect()
					time.Sleep(5 * time.Second)
					if restart {
						a.kill()
						a.start()
						a.connect()
						time.Sleep(5 * time.Second)
					}
					synctest.Wait()
					require.Subset(t, a.names(""), keptNames(before, b.tree()))
					if a.disconnect(); name == "files rotate after an edit" { // log.1 never had the bytes that are here.
						require.Equal(t, tree{"log": "newer", "log.2": "older"}, a.tree())
					} else if before[rulesName] == "" { // An ignored file's bytes never stand in for one that syncs.
						require.Subset(t, a.names(""), keptNames(before, b.tree()))
					}
					require.NotContains(t, contents(a.tree()), theirs, "all of it can be read offline")
					require.NoError(t, a.Audit())

					release()
					a.connect()
					settle(a, b)
					after := a.tree()
					require.Subset(t, slices.Collect(maps.Keys(after)), slices.Collect(maps.Keys(b.tree())))
					require.Contains(t, contents(after), theirs)
					require.Zero(t, a.Status().Incoming)
				})
			})
		}
	}
}

// rotate renames each of many files to the name of the one after it, and writes a new first one.
func (m *member) rotate(count int, first string) {
	for i := count; i > 0; i-- {
		m.rename(fmt.Sprint(i-1), fmt.Sprint(i))
		m.wait()
	}
	m.write("0", first)
	m.wait()
}

func TestNoNameOfALongChainIsEverAbsent(t *testing.T) {
	t.Parallel()
	const count = 700
	theirs := noise(1, wire.MaxSmallBytes+1)
	for name, catchUp := range map[string]func(a *member, check func()){
		"in one update":               func(a *member, _ func()) { a.servers.squash() },
		"in a snapshot of many pages": func(a *member, check func()) { a.servers.snapshotByRevision(a, check) },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				for i := range count {
					b.write(fmt.Sprint(i), fmt.Sprint("text ", i))
				}
				settle(b, a)
				a.disconnect()
				b.rotate(count, theirs)
				before, release := a.tree(), s.withhold(theirs)
				catchUp(a, func() { require.Len(t, a.list(""), count) })
				s.squash()
				a.connect()
				time.Sleep(5 * time.Second)
				synctest.Wait()
				require.Len(t, a.list(""), count+1)
				a.disconnect()
				require.Equal(t, before["0"], a.read("0"))
				require.Len(t, a.tree(), count+1)
				release()
				a.connect()
				settle(a, b)
				require.Len(t, requireSame(a, b), count+1)
			})
		})
	}
}

// snapshotByRevision gives a device a snapshot with one revision to a page, and calls between after each.
func (s *servers) snapshotByRevision(m *member, between func()) {
	var pages []*wire.SnapshotReply
	for page := []byte(nil); len(pages) == 0 || page != nil; {
		reply, err := folder.Snapshot(s.meta.View(), &wire.SnapshotRequest{Folder: folderID, Page: page})
		require.NoError(m.t, err)
		for _, revision := range reply.Revisions {
			pages = append(pages, &wire.SnapshotReply{Cursor: reply.Cursor, Revisions: []*wire.Revision{revision}, NextPage: []byte{1}})
		}
		page = reply.NextPage
	}
	pages[len(pages)-1].NextPage = nil
	m.paging.Store(true)
	defer m.paging.Store(false)
	require.NoError(m.t, m.LearnSnapshot(folderID, func([]byte) (page *wire.SnapshotReply, _ error) {
		between()
		page, pages = pages[0], pages[1:]
		return page, nil
	}))
}

func TestAnEmptyDirectorySurvivesACopyAndRemovalThatRaceAMove(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		fill := func(m *member, top string) {
			for _, name := range []string{"", "/empty", "/nested", "/nested/empty"} {
				m.mkdir(top + name)
			}
		}
		fill(a, "old")
		settle(a, b)
		b.disconnect()
		a.rename("old", "new")
		a.wait()
		want := a.tree()
		fill(b, "new")
		b.remove("old")
		time.Sleep(time.Second)
		b.connect()
		settle(b, a)
		require.Equal(t, want, requireSame(a, b))
		b.remove("new")
		settle(b, a)
		require.Empty(t, requireSame(a, b))
	})
}

func TestAFileCanMoveIntoTheDirectoryThatLostItsName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, c := s.join("a"), s.join("b"), s.join("c")
		b.disconnect()
		b.mkdir("x")
		a.write("x", "")
		settle(a, c)
		c.disconnect()
		b.connect()
		settle(b, a)
		a.write("x", "filled")
		for name, text := range a.tree() {
			if text == "/" {
				a.rename("x", name+"/x")
			}
		}
		settle(a, b)
		s.squash()
		c.connect()
		require.Len(t, requireSame(a, b, c), 2)
	})
}

// A power cut can take the index back to before an ignored file was renamed and sent.
func TestAFileThatTheServersHaveArrivesThoughItsIdIsIgnoredHere(t *testing.T) {
	for kind, want := range map[wire.Kind]tree{
		wire.Kind_FILE:      {"ignored": "local", "sent": ""},
		wire.Kind_DIRECTORY: {"sent": "/"},
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.write(".vouchignore", "ignored\n")
			if kind == wire.Kind_FILE {
				a.write("ignored", "local")
			} else {
				a.mkdir("ignored")
			}
			a.wait()
			attr, err := a.stat("ignored")
			require.NoError(t, err)
			s.commit("a", &wire.CommitRequest{Ops: []*wire.Op{{
				Id: []byte(noise(1, wire.IDSize)), Verb: wire.Op_CREATE, File: attr.Inode, Kind: kind,
				Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte("sent")}, Attributes: &wire.Attributes{Mode: 0o700},
			}}})
			a.wait()
			want[".vouchignore"] = "ignored\n"
			require.Equal(t, want, a.tree())
			require.NoError(t, a.Audit())
			require.Len(t, s.revisions(), 2)
		})
	}
}

// squash has a device that is behind learn all that it missed in one update.
// Every connected device must have caught up.
func (s *servers) squash() {
	all := s.revisions()
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.log {
		s.log[i] = &wire.Update{Folder: folderID}
	}
	s.log[0].Revisions = all
}

func TestASettledDeletionLeavesOnTimeAndNotWhenSomethingIsRead(t *testing.T) {
	for offset := range 20 {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.write("first", "1")
			a.write("second", "2")
			a.write("other", "3")
			a.wait()
			time.Sleep(time.Minute)
			a.remove("first")
			time.Sleep(time.Duration(offset) * time.Millisecond)
			a.remove("second")
			time.Sleep(timings.LongStep)
			synctest.Wait()
			unread := a.Unsettled()
			a.read("other")
			synctest.Wait()
			require.Equal(t, unread, a.Unsettled())
			time.Sleep(5 * time.Millisecond)
			synctest.Wait()
			require.Zero(t, a.Unsettled())
		})
	}
}
