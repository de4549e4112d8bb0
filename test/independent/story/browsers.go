package story

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing/iotest"
	"time"
)

// FrontAddress is where the office runs the web front.
const FrontAddress = "127.0.0.1:7443"

// browser does what the app's pages do, in one directory.
type browser struct {
	*http.Client
	directory string
}

// do returns a whole answer, or an error.
func (b browser) do(method, address string, body io.Reader, length int) (status int, _ string, _ error) {
	request := got(http.NewRequest(method, address, body)) //nolint:noctx // The client has a limit.
	request.ContentLength = int64(length)
	response, err := b.Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

// get asks again while the servers cannot answer.
func (b browser) get(address string) (status int, text string) {
	var err error
	if !soon(func() bool {
		status, text, err = b.do(http.MethodGet, address, nil, 0)
		return err == nil && status < http.StatusInternalServerError
	}) {
		must(fmt.Errorf("GET %s: %d %w", address, status, err))
	}
	return status, text
}

var seenInPage = regexp.MustCompile(`data-seen="([^"]+)"`)

// list opens the directory's page, and returns how new that is.
func (b browser) list() string {
	_, page := b.get(b.directory)
	seen := seenInPage.FindStringSubmatch(page)
	if seen == nil {
		must(errors.New("the directory's page takes no upload"))
	}
	return seen[1]
}

// upload reports whether the app said that it was saved. read is the page from which the file was last downloaded, if any.
func (b browser) upload(name string, body io.Reader, length int, seen, read string) bool {
	status, _, err := b.do(http.MethodPut, b.directory+"/"+name+"?"+url.Values{"seen": {seen}, "read": {read}}.Encode(), body, length)
	return err == nil && status == http.StatusOK
}

// brokenAfter gives so many bytes, and then breaks off.
func brokenAfter(size int) io.Reader {
	return io.MultiReader(strings.NewReader(noise(size)), iotest.ErrReader(io.ErrUnexpectedEOF))
}

// uploadAround sends half of a text, runs an action, and sends the rest.
func (b browser) uploadAround(name, text, seen, read string, action func()) bool {
	body, feed := io.Pipe()
	defer feed.Close()
	isSaved := make(chan bool, 1)
	go func() { isSaved <- b.upload(name, body, len(text), seen, read) }()
	_, _ = io.WriteString(feed, text[:len(text)/2]) // If either fails, so does the upload.
	action()
	_, _ = io.WriteString(feed, text[len(text)/2:])
	_ = feed.Close()
	return <-isSaved
}

// readWhile fetches a file again and again during an action, and returns each whole answer that is none of its saves.
func readWhile(fetch func() (string, error), action func(), saves ...string) (others []string) {
	var isOver atomic.Bool
	var reading sync.WaitGroup
	reading.Go(func() {
		for ; !isOver.Load(); time.Sleep(50 * time.Millisecond) {
			if text, err := fetch(); err == nil && !slices.Contains(saves, text) {
				others = append(others, brief([]byte(text)))
			}
		}
	})
	func() {
		defer reading.Wait()
		defer isOver.Store(true)
		action()
	}()
	return others
}

// person gives the story's folder to a new one.
func (t *telling) person() string {
	name := "p-" + t.name
	soon(func() bool { // A try whose answer was lost may have added her.
		err := t.adminOnce("user", "add", name)
		return err == nil || strings.Contains(err.Error(), "already exists")
	})
	t.admin("member", "add", t.Folder, "user:"+name)
	return name
}

// revisions returns what each of a file's holds, oldest first, and their marks.
func (u user) revisions(name string) (contents []string, doubts []bool) {
	var log []struct {
		Revision, Doubt string
		Deleted         bool
	}
	var listed []byte
	var err error
	// The servers' word that there is no such file is an answer. As an error, an outage might excuse it.
	isAbsent := func() bool { return err != nil && strings.Contains(err.Error(), "has no record") }
	if soon(func() bool {
		listed, err = u.try("log", u.at(name), "--json")
		return err == nil || isAbsent()
	}); isAbsent() {
		return nil, nil
	}
	must(json.Unmarshal(got(listed, err), &log))
	for _, r := range log {
		content := "(deleted)"
		if !r.Deleted {
			content = brief(u.insist("cat", u.at(name), "--revision", r.Revision))
		}
		contents, doubts = append(contents, content), append(doubts, r.Doubt != "")
	}
	return contents, doubts
}

// insist repeats a question until the servers answer it.
func (u user) insist(args ...string) (answer []byte) {
	var err error
	soon(func() bool {
		answer, err = u.try(args...)
		return err == nil
	})
	must(err)
	return answer
}

func (u user) has(name string) bool {
	_, err := os.Lstat(u.at(name))
	return err == nil
}

var sizes = []int{1, 70_000, 4<<20 + 1, 9 << 20}

// browsers follows "An upload is a save" and "Links" in docs/web.md.
func browsers(t *telling, ann, _ user) {
	t.sync(ann)
	person := t.person()
	b := browser{&http.Client{Jar: got(cookiejar.New(nil)), Timeout: 2 * time.Minute}, "http://" + FrontAddress + "/f/" + ann.dir}
	soon(func() bool {
		status, _, err := b.do(http.MethodPost, t.admin("user", "invite", person), nil, 0)
		return err == nil && status == http.StatusOK
	})
	seen := b.list()

	// Whatever befalls an upload, it is one whole revision or none, and the first if it was acknowledged.
	fates, texts, tries := map[string]bool{}, map[string]string{}, map[string]int{}
	for i, size := range sizes {
		whole, crashed := fmt.Sprint("whole", i), fmt.Sprint("crashed", i)
		texts[whole], texts[crashed] = noise(size), noise(size)
		fates[whole] = soon(func() bool {
			tries[whole]++
			return b.upload(whole, strings.NewReader(texts[whole]), size, seen, "")
		})
		if t.claim("an upload is acknowledged in the end", true, fates[whole]); !fates[whole] {
			return
		} else if size < 1<<20 {
			t.within(promised, "an upload arrives", func() bool { return ann.has(whole) })
		}
		killed := make(chan struct{})
		time.AfterFunc(rand.N(time.Duration(10+size>>17)*time.Millisecond), func() { t.Way.Kill(); close(killed) })
		fates[crashed] = b.upload(crashed, strings.NewReader(texts[crashed]), size, seen, "")
		<-killed
		must(t.Way.Start())
		seen = b.list()
	}
	t.sync(ann)
	for name, isSaved := range fates {
		if isSaved || ann.has(name) {
			contents, _ := ann.revisions(name)
			if tries[name] > 1 { // One whose answer was lost may have been saved too.
				contents = slices.Compact(contents)
			}
			t.claim(name+" is one whole revision", []string{brief([]byte(texts[name]))}, contents)
			_, downloaded := b.get(b.directory + "/" + name + "?download")
			t.claim("and downloads whole", brief([]byte(texts[name])), brief([]byte(downloaded)))
		}
	}

	// A replacement that breaks off, by either side, leaves the file. One that ends takes its place at once.
	before, after := noise(5<<20), noise(9<<20)
	ann.write("film", before)
	ann.write("cut", "base")
	t.sync(ann)
	seen = b.list()
	t.claim("a replacement whose front dies midway is not acknowledged", false, b.uploadAround("film", after, seen, seen, t.Way.Kill))
	must(t.Way.Start())
	b.list()
	// No kill follows these, since that would stop a front that went on to save them.
	t.claim("nor is a cut one", false, b.upload("cut", brokenAfter(len(after)-1), len(after), seen, seen))
	for i, size := range sizes {
		t.claim("nor a cut new file", false, b.upload(fmt.Sprint("new/", i), brokenAfter(rand.N(size)), size, seen, ""))
	}
	replacements := 0
	t.claim("each download meanwhile is one whole save", []string{}, readWhile(func() (string, error) {
		status, text, err := b.do(http.MethodGet, b.directory+"/film?download", nil, 0)
		if status >= http.StatusInternalServerError {
			err = errors.New(text)
		}
		return text, err
	}, func() {
		soon(func() bool {
			replacements++
			return b.upload("film", strings.NewReader(after), len(after), seen, seen)
		})
	}, before, after))
	t.sync(ann)
	contents, _ := ann.revisions("film")
	if replacements > 1 {
		contents = slices.Compact(contents)
	}
	t.claim("the history of a replaced file", []string{brief([]byte(before)), brief([]byte(after))}, contents)

	// An upload whose answer was lost may have been saved, which leaves nothing exact to claim. So the race is then run again.
	var race string
	t.claim("a race is run to its end", true, soon(func() bool {
		race = fmt.Sprint("race", rand.Uint32(), "/")
		for _, name := range []string{"fresh", "stale", "unread", "overtaken"} {
			ann.write(race+name, "base")
		}
		t.sync(ann)
		read := b.list()
		ann.write(race+"stale", "ann's")
		t.sync(ann)
		seen = b.list()
		over := func(name, read string) bool { return b.upload(race+name, strings.NewReader("uploaded"), 8, seen, read) }
		return over("fresh", read) && over("stale", read) && over("unread", "") && b.uploadAround(race+"overtaken", "uploaded", seen, read, func() {
			ann.write(race+"overtaken", "ann's")
			t.sync(ann)
		})
	}))
	t.sync(ann)
	copied := " (conflict from " + person + ")=uploaded, "
	t.claim("only a stale or overtaken upload is a conflict copy", "fresh=uploaded, overtaken"+copied+"overtaken=ann's, stale"+copied+"stale=ann's, unread=uploaded", ann.tree(race))
	_, fresh := ann.revisions(race + "fresh")
	_, unread := ann.revisions(race + "unread")
	t.claim("only one over an unread save is marked", [][]bool{{false, false}, {false, true}}, [][]bool{fresh, unread})

	link := strings.TrimSpace(string(ann.insist("link", "add", ann.at(race+"stale")))) + "?download"
	_, shared := browser{Client: &http.Client{Timeout: time.Minute}}.get(link)
	t.claim("a link gives its file", "ann's", shared)
	soon(func() bool { // A try whose answer was lost may have removed it.
		_, err := ann.try("link", "remove", strings.TrimSuffix(link, "?download"))
		listed, listErr := ann.try("link", "list")
		return err == nil || listErr == nil && !strings.Contains(string(listed), strings.TrimSuffix(link, "?download"))
	})
	status, _ := b.get(link)
	t.claim("and nothing once it is taken back", http.StatusNotFound, status)
	t.admin("member", "remove", t.Folder, "user:"+person)
	time.Sleep(lease)
	status, _ = b.get(b.directory + "/" + race + "stale?download")
	t.claim("a removed person downloads nothing", true, status >= http.StatusBadRequest)
	t.claim("and uploads nothing", false, b.upload("late", strings.NewReader("late"), 4, seen, ""))
	t.sync(ann)
	t.claim("that reaches anyone", false, ann.has("late"))
	t.claim("a cut upload leaves nothing, not even its directory", false, ann.has("new"))
	contents, _ = ann.revisions("cut")
	t.claim("and replaces nothing", []string{"base"}, contents)
}
