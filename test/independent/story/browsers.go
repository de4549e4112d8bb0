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
	"strings"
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
	var log []struct{ Revision, Doubt string }
	must(json.Unmarshal(u.insist("log", u.at(name), "--json"), &log))
	for _, r := range log {
		contents, doubts = append(contents, brief(u.insist("cat", u.at(name), "--revision", r.Revision))), append(doubts, r.Doubt != "")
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
	fates, texts := map[string]bool{}, map[string]string{}
	for i, size := range sizes {
		whole, cut, crashed := fmt.Sprint("whole", i), fmt.Sprint("cut", i), fmt.Sprint("crashed", i)
		texts[whole], texts[crashed] = noise(size), noise(size)
		if fates[whole] = b.upload(whole, strings.NewReader(texts[whole]), size, seen, ""); fates[whole] && size < 1<<20 {
			t.within(promised, "an upload arrives", func() bool { return ann.has(whole) })
		}
		t.claim("a cut upload is not acknowledged", false, b.upload("new/"+cut, brokenAfter(rand.N(size)), size, seen, ""))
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
			t.claim(name+" is one whole revision", []string{brief([]byte(texts[name]))}, contents)
			_, downloaded := b.get(b.directory + "/" + name + "?download")
			t.claim("and downloads whole", brief([]byte(texts[name])), brief([]byte(downloaded)))
		}
	}
	t.claim("a cut upload leaves nothing, not even its directory", false, ann.has("new"))

	// An upload whose answer was lost may have been saved, which leaves nothing exact to claim.
	for _, name := range []string{"fresh", "stale", "unread", "cut"} {
		ann.write("race/"+name, "base")
	}
	t.sync(ann)
	read := b.list()
	ann.write("race/stale", "ann's")
	t.sync(ann)
	seen = b.list()
	b.upload("race/cut", brokenAfter(5<<20), 9<<20, seen, read)
	over := func(name, read string) bool {
		return b.upload("race/"+name, strings.NewReader("uploaded"), 8, seen, read)
	}
	if over("fresh", read) && over("stale", read) && over("unread", "") {
		t.sync(ann)
		t.claim("only a stale upload is a conflict copy", "cut=base, fresh=uploaded, stale (conflict from "+person+")=uploaded, stale=ann's, unread=uploaded", ann.tree("race"))
		_, fresh := ann.revisions("race/fresh")
		_, unread := ann.revisions("race/unread")
		t.claim("only one over an unread save is marked", [][]bool{{false, false}, {false, true}}, [][]bool{fresh, unread})
	}

	link := strings.TrimSpace(string(ann.insist("link", "add", ann.at("race/stale")))) + "?download"
	_, shared := browser{Client: &http.Client{Timeout: time.Minute}}.get(link)
	t.claim("a link gives its file", "ann's", shared)
	t.admin("member", "remove", t.Folder, "user:"+person)
	time.Sleep(lease)
	status, _ := b.get(b.directory + "/race/stale?download")
	t.claim("a removed person downloads nothing", true, status >= http.StatusBadRequest)
	t.claim("and uploads nothing", false, b.upload("late", strings.NewReader("late"), 4, seen, ""))
	t.sync(ann)
	t.claim("that reaches anyone", false, ann.has("late"))
}
