// Package story plays passages of the manual whose outcome is exact, and records
// what the manual says beside what happened.
package story

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"vouch/test/independent/record"
)

// Folders are where stories take place. The devices under load are members too.
var Folders = []string{"art", "audio"}

// End is the file, within a mount, that follows the last story.
const End = "art/last/end"

// Story is played by ann and bob in a new directory.
type Story struct {
	Topic record.Topic
	play  func(t *telling, ann, bob user)
}

// All lists the stories.
var All = []Story{
	{record.History, history}, {record.Collisions, collisions}, {record.Drafts, drafts}, {record.History, rewind},
	{record.OnDemand, onDemand}, {record.Attributes, attributes}, {record.Permissions, permissions}, {record.Revocation, revocation},
	{record.Drafts, twoWriters}, {record.Attributes, ignoring}, {record.Damage, damage}, {record.Databases, databases}, {record.Unaided, unaided},
	{record.Damage, lostIndex}, {record.Collisions, slowEditors}, {record.Drafts, killedClient}, {record.Attributes, symbolicLinks},
	{record.Collisions, interruptedEditors},
}

// Apart lists the stories that harm servers themselves, and so need a cluster of their own.
var Apart = []Story{{record.LargeFiles, largeFile}, {record.Disasters, disasters}, {record.Vault, vault}}

// Aside lists the stories that are played once, beside the others, on devices of their own.
var Aside = []Story{{record.Sites, neighbours}, {record.People, people}, {record.Outputs, outputs}, {record.Transfers, transfers}}

// Vast is played aside too, in a run that has the time to make 200,000 files.
var Vast = Story{record.Names, names}

// Ways lists the stories of the other ways into a folder.
var Ways = []Story{{record.Browsers, browsers}, {record.Shares, shares}, {record.Past, past}}

// Last writes End, once all else has arrived.
var Last = Story{record.History, func(t *telling, ann, bob user) {
	t.sync(bob, ann)
	ann.write(filepath.Base(End), "end")
	t.sync(ann, bob)
}}

// Device is a running device.
type Device struct {
	Name, State, Mount string
	Stop, Kill         func()
	Start              func() error
	// StartResumed also ends a pause, which outlasts the client.
	StartResumed func() error
}

// Server is a running server.
type Server struct {
	Data  string
	Kill  func()
	Start func() error
	Ready func() error
}

// Stage is what stories need of a cluster.
type Stage struct {
	Record *record.Writer
	Folder string                               // where each story gets its directory
	Run    func(args ...string) ([]byte, error) // vouch, once
	Admin  func(args ...string) (string, error) // vouch admin, until it succeeds
	Enrol  func(name string, folders ...string) (Device, error)

	AdminDir string
	Servers  map[string]Server // for the stories that are played apart
	Way      Server            // the web front or the share host, for their stories
}

// telling is one playing of a story.
type telling struct {
	Stage
	name  string
	topic record.Topic
	since time.Time // the last claim
}

// failure ends a story whose next step cannot be taken.
type failure struct{ error }

// Play records a story's claims, and as a last one whether every step could be taken.
func (s Stage) Play(story Story, name string, ann, bob Device) {
	t := &telling{Stage: s, name: name, topic: story.Topic, since: time.Now()}
	dir := filepath.Join(s.Folder, name)
	defer func() {
		var err error
		switch stopped := recover().(type) {
		case nil:
		case failure:
			err = stopped
			_, _ = s.Run("resume", "--state", bob.State)
		default:
			panic(stopped)
		}
		s.Record.Finish(record.Event{Start: t.since, Claim: &record.Claim{Topic: t.topic, What: name + " is played to its end"}}, err)
	}()
	must(os.Mkdir(filepath.Join(ann.Mount, dir), 0o755))
	story.play(t, user{t, ann, dir}, user{t, bob, dir})
}

func must(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func got[T any](value T, err error) T {
	must(err)
	return value
}

func (t *telling) claim(what string, want, got any) {
	t.Record.Finish(record.Event{Start: t.since, Claim: &record.Claim{
		Topic: t.topic, What: t.name + ": " + what, Want: fmt.Sprint(want), Got: fmt.Sprint(got),
	}}, nil)
	t.since = time.Now()
}

// promised is how long a change may take to arrive.
const promised = 10 * time.Second

// within claims that done comes true, and in time unless two servers were out.
func (t *telling) within(limit time.Duration, what string, done func() bool) {
	e := record.Event{Start: time.Now(), Claim: &record.Claim{Topic: t.topic, What: t.name + ": " + what + " in time"}}
	came := soon(done)
	var late error
	if time.Since(e.Start) > limit {
		late = fmt.Errorf("it took over %v", limit)
	}
	t.Record.Finish(e, late)
	t.claim(what, true, came)
}

// soon reports whether done comes true within two minutes.
func soon(done func() bool) bool {
	for end := time.Now().Add(2 * time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

// refused claims that a call failed with want.
func (t *telling) refused(what string, want syscall.Errno, err error) {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		err = errno
	}
	t.claim(what, want, err)
}

// sync has each user wait in turn.
func (t *telling) sync(users ...user) {
	for _, u := range users {
		u.vouch("wait", "--timeout", "2m")
	}
}

func (t *telling) admin(args ...string) string { return got(t.Admin(args...)) }

// user works in one directory of a device.
type user struct {
	t *telling
	Device
	dir string
}

func (u user) in(dir string) user { return user{u.t, u.Device, dir} }

func (u user) at(name string) string { return filepath.Join(u.Mount, u.dir, name) }

func (u user) try(args ...string) ([]byte, error) {
	return u.t.Run(append(args, "--state", u.State)...)
}

func (u user) vouch(args ...string) string { return string(got(u.try(args...))) }

func (u user) list(into any, args ...string) {
	must(json.Unmarshal(got(u.try(append(args, "--json")...)), into))
}

func (u user) log(name string) (log []record.Revision) {
	u.list(&log, "log", u.at(name))
	return log
}

func (u user) status() (status record.Status) {
	u.list(&status, "status")
	return status
}

// write saves text under name. It reads first, because this one process stands
// for many programs, and none of them is a stale editor.
func (u user) write(name, text string) { must(u.save(name, text)) }

func (u user) save(name, text string) error {
	if err := os.MkdirAll(filepath.Dir(u.at(name)), 0o755); err != nil {
		return err
	}
	_, _ = os.ReadFile(u.at(name))
	// Another story's fork would keep the file open until its exec, and so join this save to the next.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	return os.WriteFile(u.at(name), []byte(text), 0o644)
}

func (u user) read(name string) string { return brief(got(os.ReadFile(u.at(name)))) }

func (u user) move(from, to string) { must(os.Rename(u.at(from), u.at(to))) }

func (u user) remove(name string) { must(os.RemoveAll(u.at(name))) }

// brief is data itself, or its size and hash.
func brief(data []byte) string {
	if len(data) > 40 {
		return fmt.Sprintf("%d bytes %.8x", len(data), sha256.Sum256(data))
	}
	return string(data)
}

var conflictDate = regexp.MustCompile(`(conflict from [\w-]+) [^)]*`)

// tree lists the files under dir as "path=content", with no dates in conflict names.
func (u user) tree(dir string) string {
	var files []string
	must(fs.WalkDir(os.DirFS(u.at(dir)), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, conflictDate.ReplaceAllString(name, "$1")+"="+u.read(filepath.Join(dir, name)))
		}
		return err
	}))
	slices.Sort(files)
	return strings.Join(files, ", ")
}

// List describes all that syncs of the stories' folders in a mount.
func List(mount string) (map[string]string, error) {
	list := map[string]string{}
	var errs []error
	for _, folder := range Folders {
		errs = append(errs, filepath.Walk(filepath.Join(mount, folder), func(name string, _ fs.FileInfo, err error) error {
			if err == nil {
				list[fmt.Sprintf("%q", strings.TrimPrefix(name, mount))], err = describe(name)
			}
			return err
		}))
	}
	return list, errors.Join(errs...)
}

const attribute = "user.colour"

func describe(name string) (string, error) {
	info, err := os.Lstat(name)
	switch {
	case err != nil:
		return "", err
	case info.IsDir():
		return info.Mode().String(), nil
	case info.Mode()&fs.ModeSymlink != 0:
		target, err := os.Readlink(name)
		return "-> " + target, err
	}
	value := make([]byte, 64)
	n, _ := syscall.Getxattr(name, attribute, value)
	data, err := os.ReadFile(name)
	return fmt.Sprintf("%v %s %q %q", info.Mode(), info.ModTime().UTC().Format(time.RFC3339Nano), value[:max(n, 0)], brief(data)), err
}
