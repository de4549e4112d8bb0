package database

import (
	"bytes"
	"encoding/binary"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const pageSize = 512

func page(start string) string { return start + strings.Repeat("\x00", pageSize-len(start)) }

var (
	rollbackMode = page("SQLite format 3\x00\x02\x00\x01\x01") + page("old")
	walMode      = page("SQLite format 3\x00\x02\x00\x02\x02") + page("old")
	encrypted    = strings.Repeat("?", 2*pageSize)
	hotJournal   = page("\xd9\xd5\x05\xf9\x20\xa1\x63\xd7")
	index        = page("\x18\xe2\x2d\x00")
	lmdb         = page(strings.Repeat("\x00", 16) + "\xde\xc0\xef\xbe")
	locks        = page("\xde\xc0\xef\xbe")
	hotLog       = logOf(binary.LittleEndian, frame{2, 2, "new"})
	appliedLog   = logOf(binary.LittleEndian, frame{2, 2, "old"})
)

type frame struct {
	page, commit uint32
	text         string
}

func logOf(order binary.ByteOrder, frames ...frame) string {
	const salt = "saltsalt"
	log, sum := []byte("\x37\x7f\x06\x82\x00\x2d\xe2\x18\x00\x00\x02\x00\x00\x00\x00\x00"+salt), checksum{order: order}
	if order == binary.BigEndian {
		log[3] = 0x83
	}
	put := func(a, b uint32) { log = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(log, a), b) }
	sum.add(log)
	put(sum.a, sum.b)
	for _, f := range frames {
		put(f.page, f.commit)
		sum.add(log[len(log)-8:])
		sum.add([]byte(page(f.text)))
		log = append(log, salt...)
		put(sum.a, sum.b)
		log = append(log, page(f.text)...)
	}
	return string(log)
}

type option func(*File)

func reading(f *File)    { f.Open = true }
func writing(f *File)    { f.Open, f.Writable = true, true }
func foreign(f *File)    { f.Foreign = true }
func own(f *File)        { f.JournalOf = 1 }
func anothers(f *File)   { f.JournalOf = 2 }
func unreadable(f *File) { f.Bytes = failing{} }

type failing struct{}

func (failing) ReadAt([]byte, int64) (int, error) { return 0, syscall.EMFILE }

func file(text string, options ...option) *File {
	f := &File{Bytes: io.ReaderAt(bytes.NewReader([]byte(text))), Size: int64(len(text)), Inode: 1}
	for _, change := range options {
		change(f)
	}
	return f
}

type files map[string]*File

func (fs files) directory() Directory { return func(name string) *File { return fs[name] } }

func TestIsCompanion(t *testing.T) {
	for name, c := range map[string]struct {
		name  string
		files files
		want  bool
	}{
		"a journal by its header, alone":  {"db-journal", files{"db-journal": file(hotJournal)}, true},
		"a log by its header, alone":      {"db-wal", files{"db-wal": file(hotLog)}, true},
		"an index by its header, alone":   {"db-shm", files{"db-shm": file(index)}, true},
		"an empty log":                    {"db-wal", files{"db": file(walMode), "db-wal": file("")}, true},
		"a journal with a zeroed header":  {"db-journal", files{"db": file(rollbackMode), "db-journal": file(page(""))}, true},
		"a new database's first journal":  {"db-journal", files{"db": file("", writing), "db-journal": file("")}, true},
		"the same after a kill":           {"db-journal", files{"db": file(""), "db-journal": file(page(""))}, true},
		"an encrypted database's":         {"db-journal", files{"db": file(encrypted), "db-journal": file("")}, true},
		"a super-journal":                 {"db-mj0A1B2C9D3", files{"db-mj0A1B2C9D3": file("/a/db-journal")}, true},
		"one that cannot be read now":     {"db-wal", files{"db": file(walMode), "db-wal": file(hotLog, unreadable)}, true},
		"a diary":                         {"travel-journal", files{"travel-journal": file("Monday")}, false},
		"a diary beside a list":           {"travel-journal", files{"travel": file(encrypted), "travel-journal": file("Monday")}, false},
		"an empty diary":                  {"travel-journal", files{"travel": file("socks"), "travel-journal": file("")}, false},
		"two empty files":                 {"travel-journal", files{"travel": file(""), "travel-journal": file("")}, false},
		"a colleague's, kept on demand":   {"a-journal", files{"a": file(encrypted), "a-journal": file("x", foreign, unreadable)}, false},
		"a disk image":                    {"osd-journal", files{"osd-journal": file(page(""))}, false},
		"a log kept under another name":   {"evidence.bin", files{"evidence.bin": file(hotLog)}, false},
		"a name that is only the suffix":  {"-wal", files{"-wal": file(hotLog)}, false},
		"a name like a super-journal's":   {"clip-mjpeg", files{"clip-mjpeg": file("x")}, false},
		"a lock table, which syncs empty": {"lock.mdb", files{"data.mdb": file(lmdb), "lock.mdb": file(locks)}, false},
	} {
		require.Equal(t, c.want, c.files.directory().IsCompanion(c.name), name)
	}
}

func TestIsLockTable(t *testing.T) {
	for name, c := range map[string]struct {
		name  string
		files files
		want  bool
	}{
		"in a directory":           {"lock.mdb", files{"lock.mdb": file(locks)}, true},
		"beside a single file":     {"cache-lock", files{"cache-lock": file(locks)}, true},
		"before its pages arrived": {"lock.mdb", files{"data.mdb": file(lmdb), "lock.mdb": file(page(""))}, true},
		"an Access database":       {"lock.mdb", files{"data.mdb": file(lmdb), "lock.mdb": file("\x00\x01\x00\x00Standard Jet DB")}, false},
		"a marker":                 {"build-lock", files{"build": file("script"), "build-lock": file("")}, false},
		"absent":                   {"lock.mdb", files{"data.mdb": file(lmdb)}, false},
	} {
		require.Equal(t, c.want, c.files.directory().IsLockTable(c.name), name)
	}
}

func TestJournal(t *testing.T) {
	little, big := binary.LittleEndian, binary.BigEndian
	torn := logOf(little, frame{2, 2, "new"}, frame{2, 2, "old"})
	log := func(text string) files { return files{"db": file(walMode), "db-wal": file(text, own)} }
	for name, c := range map[string]struct {
		files files
		want  Journal
	}{
		"no journal":                     {files{"db": file(rollbackMode)}, None},
		"emptied":                        {files{"db": file(rollbackMode), "db-journal": file("", own)}, None},
		"its header zeroed":              {files{"db": file(rollbackMode), "db-journal": file(page(""), own)}, None},
		"only an index":                  {files{"db": file(walMode), "db-shm": file(index)}, None},
		"a diary":                        {files{"db": file("list"), "db-journal": file("Monday")}, None},
		"left by a kill":                 {files{"db": file(rollbackMode), "db-journal": file(hotJournal, own)}, Own},
		"left on a colleague's revision": {files{"db": file(walMode, foreign), "db-wal": file(hotLog, own)}, Own},
		"of an encrypted database":       {files{"db": file(encrypted), "db-journal": file(hotJournal, own)}, Own},
		"unreadable":                     {files{"db": file(walMode), "db-wal": file(appliedLog, own, unreadable)}, Own},
		"its database unreadable":        {files{"db": file(walMode, unreadable), "db-wal": file(appliedLog, own)}, Own},
		"copied in with it":              {files{"db": file(walMode), "db-wal": file(hotLog)}, Copied},
		"copied beside a colleague's":    {files{"db": file(walMode, foreign), "db-wal": file(hotLog)}, Stray},
		"of the database it replaced":    {files{"db": file(walMode), "db-wal": file(hotLog, anothers)}, Stray},
		"of no database":                 {files{"db-wal": file(appliedLog)}, Stray},
		"checkpointed":                   {log(appliedLog), Applied},
		"checkpointed, big-endian":       {log(logOf(big, frame{2, 2, "old"})), Applied},
		"not checkpointed, big-endian":   {log(logOf(big, frame{2, 2, "new"})), Own},
		"only a header":                  {log(logOf(little)), Applied},
		"half a header":                  {log(logOf(little)[:20]), Own},
		"a damaged header":               {log(strings.Replace(appliedLog, "salt", "SALT", 1)), Own},
		"no commit":                      {log(logOf(little, frame{2, 0, "new"})), Applied},
		"a later commit counts":          {log(torn), Applied},
		"unless its checksum is wrong":   {log(torn[:len(torn)-1] + "x"), Own},
		"or it is cut short":             {log(torn[:len(torn)-1]), Own},
		"or it never committed":          {log(logOf(little, frame{2, 2, "new"}, frame{2, 0, "old"})), Own},
		"a page that the database lacks": {log(logOf(little, frame{3, 3, ""})), Own},
		"a page that was cut off again":  {log(logOf(little, frame{3, 3, "new"}, frame{2, 2, "old"})), Applied},
	} {
		require.Equal(t, c.want, c.files.directory().Journal("db"), name)
	}
	require.Equal(t, Own, log(appliedLog).directory().LiveJournal("db"))
}

func TestInUse(t *testing.T) {
	for name, c := range map[string]struct {
		name  string
		files files
		want  bool
	}{
		"closed":                      {"db", files{"db": file(walMode)}, false},
		"closed, with its log kept":   {"db", files{"db": file(walMode), "db-wal": file(appliedLog), "db-shm": file(index)}, false},
		"an ordinary file, open":      {"doc", files{"doc": file("text", writing), "doc-journal": file("Monday", writing)}, false},
		"read in rollback mode":       {"db", files{"db": file(rollbackMode, reading)}, false},
		"written in rollback mode":    {"db", files{"db": file(rollbackMode, writing)}, true},
		"read in WAL mode":            {"db", files{"db": file(walMode, reading)}, true},
		"encrypted, its index open":   {"db", files{"db": file(encrypted, reading), "db-shm": file(index, writing)}, true},
		"a hot journal":               {"db", files{"db": file(rollbackMode), "db-journal": file(hotJournal)}, true},
		"an open journal that synced": {"db-wal", files{"db": file(walMode), "db-wal": file("", writing)}, true},
		"LMDB, closed":                {"data.mdb", files{"data.mdb": file(lmdb), "lock.mdb": file("")}, false},
		"LMDB, read":                  {"data.mdb", files{"data.mdb": file(lmdb, reading), "lock.mdb": file(locks, writing)}, true},
		"its lock table":              {"lock.mdb", files{"data.mdb": file(lmdb), "lock.mdb": file("", writing)}, true},
	} {
		require.Equal(t, c.want, c.files.directory().InUse(c.name), name)
	}
}

func TestIsDisposable(t *testing.T) {
	for _, c := range []struct {
		name string
		file *File
		want bool
	}{
		{"db-wal", file(""), true}, {"db-wal", file(appliedLog), true}, {"db-shm", file(index), true}, {"db-journal", file(page("")), true},
		{"db-wal", file(hotLog), false}, {"db-journal", file(hotJournal), false}, {"db-journal", file("my notes"), false},
		{"db-wal", file(appliedLog, unreadable), false},
	} {
		require.Equal(t, c.want, files{"db": file(walMode), c.name: c.file}.directory().IsDisposable(c.name), "%+v", c)
	}
}

func TestWhatMayGetAJournal(t *testing.T) {
	require.True(t, mayHaveJournal(file(walMode)))
	require.False(t, mayHaveJournal(file("")))
	require.False(t, mayHaveJournal(file(page("an image"))))
	require.True(t, MayBecomeJournal(".a.db-wal.Xy12Ab", "a.db"))
	require.False(t, MayBecomeJournal("a.db.log", "a.db"))
}

func TestCheckpoint(t *testing.T) {
	little := binary.LittleEndian
	left := func(log string, options ...option) files {
		return files{"db": file(walMode), "db-wal": file(log, options...)}
	}
	second := func(text string) map[int64][]byte { return map[int64][]byte{pageSize: []byte(page(text))} }
	for name, c := range map[string]struct {
		files files
		want  *Checkpoint
	}{
		"a commit":               {left(hotLog, own), &Checkpoint{2 * pageSize, second("new")}},
		"only the last commit":   {left(logOf(little, frame{2, 2, "a"}, frame{2, 2, "b"}, frame{2, 0, "c"}), own), &Checkpoint{2 * pageSize, second("b")}},
		"a database that shrank": {left(logOf(little, frame{3, 3, "a"}, frame{2, 2, "b"}), own), &Checkpoint{2 * pageSize, second("b")}},
		"applied already":        {left(appliedLog, own), nil},
		"copied in":              {left(hotLog), nil},
		"another database's":     {left(hotLog, anothers), nil},
		"still being written":    {left(hotLog, own, writing), nil},
		"unreadable":             {left(hotLog, own, unreadable), nil},
		"the database is in use": {files{"db": file(walMode, writing), "db-wal": file(hotLog, own)}, nil},
		"an encrypted database":  {files{"db": file(encrypted), "db-wal": file(hotLog, own)}, nil},
		"a rollback journal":     {files{"db": file(rollbackMode), "db-journal": file(hotJournal, own)}, nil},
	} {
		require.Equal(t, c.want, c.files.directory().Checkpoint("db"), name)
	}
}

func FuzzLog(f *testing.F) {
	f.Add(hotLog)
	f.Add(appliedLog)
	f.Fuzz(func(t *testing.T, log string) {
		d := files{"db": file(walMode), "db-wal": file(log)}.directory()
		require.False(t, d.Journal("db").Hot() && d.IsDisposable("db-wal"))
	})
}
