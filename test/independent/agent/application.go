package agent

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

// Job is a step of a program: reading a file, changing it, or both.
type Job struct {
	record.Save               // with no Pattern, it only reads
	Dir         string        // the folder in the mount
	Blind       bool          // it goes on from what the program last read or saved
	Bytes       int           // how much to write, at least a cell
	Think       time.Duration // between reading and writing
	Dawdle      time.Duration // before and after the fsync, so that faults meet open drafts
}

// application is what a program remembers between jobs.
type application struct {
	rec    *record.Writer
	id     uint64
	opened time.Time
	file   []byte // nil if there is none
}

// do reads the file and changes it, records both, and returns the save as it was made.
func (a *application) do(j Job) (record.Save, error) {
	var file *os.File
	if !j.Blind {
		a.opened = time.Now()
		read := record.Event{Start: a.opened, Read: &record.Read{Path: j.Path, Program: a.id}}
		var err error
		file, a.file, err = readFile(j.name(), j.flags(os.O_RDWR), 0)
		read.Read.Shape = shapeOf(a.file)
		a.rec.Finish(read, err)
		if err != nil || !j.Pattern.InPlace() {
			file.Close()
		}
		if err != nil {
			return record.Save{}, err
		}
	}
	if j.Pattern == "" || a.file == nil && (j.Pattern == record.Rename || j.Pattern == record.Delete || record.IsLeaf(j.Path) && j.Pattern.InPlace()) {
		return record.Save{}, nil
	}
	if a.file == nil && j.Pattern != record.Replace {
		j.Pattern = record.Overwrite
	}
	offset, data, result := j.edit(a.file)
	j.Program, j.Opened, j.Base, j.Result = a.id, a.opened, shapeOf(a.file), shapeOf(result)
	time.Sleep(j.Think)

	e := record.Event{Start: time.Now(), Save: &j.Save}
	a.rec.Add(e)
	var err error
	if j.Blind && j.Pattern.InPlace() {
		file, err = os.OpenFile(j.name(), j.flags(os.O_WRONLY), 0)
	}
	unfinished = file
	if err == nil {
		err = j.save(file, offset, data)
	}
	a.rec.Finish(e, err)
	a.file = result
	return j.Save, err
}

// unfinished is the file that a failed save leaves open until its process dies.
var unfinished *os.File

func (j Job) name() string { return filepath.Join(j.Dir, j.Path) }

// flags opens an edit in place for writing at once, so that it changes the
// very revision that it read.
func (j Job) flags(writing int) int {
	switch {
	case j.Pattern == record.Append:
		return writing | os.O_APPEND
	case j.Pattern.InPlace():
		return writing
	}
	return os.O_RDONLY
}

// edit decides what to write where, and what the file will then be.
func (j Job) edit(base []byte) (offset int, data, result []byte) {
	size := j.Bytes
	switch j.Pattern {
	case record.Rename, record.Delete:
		return 0, nil, nil
	case record.Append:
		offset = len(base)
		size += toCell(offset)
	case record.InPlace, record.Punch, record.Mapped, record.Shorten:
		size = min(size, len(base)) / content.CellSize * content.CellSize
		offset = rand.New(rand.NewPCG(j.ID, 0)).IntN((len(base)-size)/content.CellSize+1) * content.CellSize
		if j.Pattern == record.Shorten {
			base, size = base[:offset], size+j.Bytes%content.CellSize
		}
	default:
		base = nil
	}
	data = make([]byte, size)
	content.Fill(data, j.ID, offset)
	result = slices.Concat(base[:offset], data, base[min(offset+size, len(base)):])
	clear(result[:j.hole(offset)])
	return offset, data, result
}

// hole is how many bytes are punched out of the file's start.
func (j Job) hole(offset int) int {
	if j.Pattern != record.Punch {
		return 0
	}
	return offset / content.CellSize / 2 * content.CellSize
}

// toCell is how far the next cell is from offset.
func toCell(offset int) int { return -offset & (content.CellSize - 1) }

func (j Job) save(file *os.File, offset int, data []byte) error {
	name := j.name()
	switch j.Pattern {
	case record.Delete:
		return j.syncDir(os.Remove(name))
	case record.Rename:
		return j.syncDir(os.Rename(name, sibling(name, record.RenamedMark)))
	case record.Overwrite:
		return j.create(name, data)
	case record.Replace:
		temporary := j.scratch(name, record.TemporaryMark)
		if err := j.create(temporary, data); err != nil {
			return err
		}
		return j.syncDir(os.Rename(temporary, name))
	case record.Swap:
		temporary := j.scratch(name, record.TemporaryMark)
		if err := j.create(temporary, data); err != nil {
			return err
		}
		if err := unix.Renameat2(unix.AT_FDCWD, temporary, unix.AT_FDCWD, name, unix.RENAME_EXCHANGE); err != nil {
			return err
		}
		return j.syncDir(os.Remove(temporary))
	case record.MoveAway:
		old := j.scratch(name, record.BackupMark)
		if err := os.Rename(name, old); err != nil {
			return err
		}
		if err := j.create(name, data); err != nil {
			return err
		}
		return os.Remove(old)
	case record.Mapped:
		pages, err := unix.Mmap(int(file.Fd()), 0, offset+len(data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		if err := store(pages[offset:], data); err != nil {
			return err
		}
		if !j.Killed {
			if err := unix.Munmap(pages); err != nil {
				return err
			}
		}
		return j.finish(file)
	}
	if hole := j.hole(offset); hole > 0 {
		if err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, int64(hole)); err != nil {
			return err
		}
	}
	if _, err := file.Seek(int64(offset), io.SeekStart); err != nil {
		return err
	}
	if j.Pattern == record.Shorten {
		if err := file.Truncate(int64(offset)); err != nil {
			return err
		}
	}
	// Written apart, so that no later piece ends inside a cell.
	if _, err := file.Write(data[:toCell(offset)]); err != nil {
		return err
	}
	return j.write(file, offset+toCell(offset), data[toCell(offset):])
}

// store copies into a mapping. The runtime would answer SIGBUS with an orderly exit, which is a save.
func store(pages, data []byte) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil {
			err = fmt.Errorf("SIGBUS: %w", unix.EIO)
		}
	}()
	copy(pages, data)
	return nil
}

func (j Job) create(name string, data []byte) error {
	flags := os.O_RDWR | os.O_CREATE | os.O_TRUNC
	if j.syncsEachWrite() {
		flags |= os.O_SYNC
	}
	file, err := os.OpenFile(name, flags, 0o644)
	if err != nil {
		return err
	}
	return j.write(file, 0, data)
}

// write uses pieces that straddle pages, and one time in four goes from the last to the
// first. Half of the killed writers stop half way, and the others have written everything.
func (j Job) write(file *os.File, offset int, data []byte) error {
	unfinished = file
	if j.Killed && j.ID>>8%2 == 0 {
		data = data[:(len(data)/content.CellSize+1)/2*content.CellSize]
	}
	size := 1531 * content.CellSize
	if j.ID>>32%2 == 0 && len(data) < size {
		size = 23 * content.CellSize
	}
	pieces := slices.Collect(slices.Chunk(data, size))
	for i := range pieces {
		if j.ID>>40%4 == 0 && j.Pattern != record.Append {
			i = len(pieces) - 1 - i
			if _, err := file.Seek(int64(offset+i*size), io.SeekStart); err != nil {
				return err
			}
		}
		if _, err := file.Write(pieces[i]); err != nil {
			return err
		}
	}
	return j.finish(file)
}

func (j Job) syncsEachWrite() bool { return j.Fsync && !j.Pattern.InPlace() && j.ID>>24%4 == 0 }

func (j Job) finish(file *os.File) error {
	time.Sleep(j.Dawdle)
	if j.Fsync && !j.syncsEachWrite() {
		sync := unix.Fsync
		if j.ID>>16%2 == 0 {
			sync = unix.Fdatasync
		}
		if err := sync(int(file.Fd())); err != nil {
			return err
		}
	}
	time.Sleep(j.Dawdle)
	if j.Killed {
		return errors.New("killed")
	}
	return file.Close()
}

// syncDir makes a change of names durable, if it succeeded and the job fsyncs.
func (j Job) syncDir(err error) error {
	if err != nil || !j.Fsync {
		return err
	}
	dir, err := os.Open(filepath.Dir(j.name()))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (j Job) scratch(name, mark string) string { return sibling(name, fmt.Sprintf("%s%x", mark, j.ID)) }

func sibling(name, extension string) string {
	return strings.TrimSuffix(name, filepath.Ext(name)) + extension
}

// readFile reads all of a file, resting after the first page, and leaves it
// open. The file and its bytes are nil if there is none.
func readFile(name string, flags int, rest time.Duration) (*os.File, []byte, error) {
	file, err := os.OpenFile(name, flags, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	head, err := io.ReadAll(io.LimitReader(file, 4096))
	time.Sleep(rest)
	tail, tailErr := io.ReadAll(file)
	data := bytes.Join([][]byte{head, tail}, nil)
	info, statErr := file.Stat()
	if err = cmp.Or(err, tailErr, statErr); err == nil && info.Size() != int64(len(data)) {
		err = fmt.Errorf("read %d bytes, and fstat says %d", len(data), info.Size())
	}
	return file, data, err
}

func shapeOf(data []byte) content.Shape {
	if data == nil {
		return content.Absent
	}
	return content.Describe(data)
}
