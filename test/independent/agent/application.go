package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

// Job is one save. Each runs in a process of its own, because Vouch takes a
// save's parent from what its process read, and so that it can be killed.
type Job struct {
	record.Save
	Node, Record string
	Dir          string        // the folder in the mount
	Cells        int           // how much to write
	Think        time.Duration // between reading and writing
}

func (j Job) spawn() error {
	argument, err := json.Marshal(j)
	if err != nil {
		return err
	}
	return exec.Command("/proc/self/exe", "save", string(argument)).Run()
}

// Do reads the file, changes it, and records both. On any failure the process
// dies by a signal: half a file that is closed normally counts as a save.
func (j Job) Do() error {
	rec, err := record.Open(j.Record, j.Node)
	if err != nil {
		return err
	}
	read := record.Event{Start: time.Now(), Read: &record.Read{Path: j.Path}}
	file, base, err := readFile(j.name(), j.flags(), 0)
	read.Read.Shape = shapeOf(file, base)
	rec.Finish(read, err)
	if err != nil || file == nil && (j.Pattern == record.Rename || j.Pattern == record.Delete) {
		return nil
	}
	if file == nil && j.Pattern != record.Replace {
		j.Pattern = record.Overwrite
	}
	if j.flags() == os.O_RDONLY {
		file.Close()
	}
	offset, data, result := j.edit(base)
	j.Base, j.Result = read.Read.Shape, result
	time.Sleep(j.Think)

	e := record.Event{Start: time.Now(), Save: &j.Save}
	rec.Add(e)
	err = j.save(file, offset, data)
	rec.Finish(e, err)
	if err != nil {
		err = unix.Kill(os.Getpid(), unix.SIGKILL)
		time.Sleep(time.Minute)
	}
	// Keeps the collector from closing an unfinished file.
	file.Close()
	unfinished.Close()
	return err
}

// unfinished is the file that a failed save leaves open until its process dies.
var unfinished *os.File

func (j Job) name() string { return filepath.Join(j.Dir, j.Path) }

// flags opens an edit in place for writing at once, so that it changes the
// very revision that it read.
func (j Job) flags() int {
	switch j.Pattern {
	case record.InPlace, record.Mapped:
		return os.O_RDWR
	case record.Append:
		return os.O_RDWR | os.O_APPEND
	}
	return os.O_RDONLY
}

// edit decides what to write where, and what the file will then be.
func (j Job) edit(base []byte) (offset int, data []byte, result content.Shape) {
	size := j.Cells * content.CellSize
	switch j.Pattern {
	case record.Rename, record.Delete:
		return 0, nil, content.Absent
	case record.Append:
		offset = len(base)
	case record.InPlace, record.Mapped:
		size = min(size, len(base))
		offset = rand.New(rand.NewPCG(j.ID, 0)).IntN((len(base)-size)/content.CellSize+1) * content.CellSize
	default:
		base = nil
	}
	data = make([]byte, size)
	content.Fill(data, j.ID, offset)
	return offset, data, content.Describe(slices.Concat(base[:offset], data, base[min(offset+size, len(base)):]))
}

func (j Job) save(file *os.File, offset int, data []byte) error {
	name := j.name()
	switch j.Pattern {
	case record.Delete:
		return j.syncDir(os.Remove(name))
	case record.Rename:
		return j.syncDir(os.Rename(name, sibling(name, record.RenamedMark)))
	case record.Overwrite:
		return j.syncDir(j.create(name, data))
	case record.Replace:
		temporary := j.scratch(name, record.TemporaryMark)
		if err := j.create(temporary, data); err != nil {
			return err
		}
		return j.syncDir(os.Rename(temporary, name))
	case record.MoveAway:
		old := j.scratch(name, record.BackupMark)
		if err := os.Rename(name, old); err != nil {
			return err
		}
		if err := j.create(name, data); err != nil {
			return err
		}
		return j.syncDir(os.Remove(old))
	case record.Mapped:
		pages, err := unix.Mmap(int(file.Fd()), 0, offset+len(data), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		copy(pages[offset:], data)
		if !j.Killed {
			if err := unix.Munmap(pages); err != nil {
				return err
			}
		}
		return j.finish(file)
	}
	if _, err := file.Seek(int64(offset), io.SeekStart); err != nil {
		return err
	}
	return j.write(file, data)
}

func (j Job) create(name string, data []byte) error {
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	return j.write(file, data)
}

// write uses pieces that straddle pages. Half of the killed writers stop half
// way, and the others have written everything.
func (j Job) write(file *os.File, data []byte) error {
	unfinished = file
	if j.Killed && j.ID>>8%2 == 0 {
		data = data[:(len(data)/content.CellSize+1)/2*content.CellSize]
	}
	for piece := range slices.Chunk(data, 1531*content.CellSize) {
		if _, err := file.Write(piece); err != nil {
			return err
		}
	}
	return j.finish(file)
}

func (j Job) finish(file *os.File) error {
	if j.Fsync {
		if err := file.Sync(); err != nil {
			return err
		}
	}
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
// open. The file is nil if there is none.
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
	return file, append(head, tail...), errors.Join(err, tailErr)
}

func shapeOf(file *os.File, data []byte) content.Shape {
	if file == nil {
		return content.Absent
	}
	return content.Describe(data)
}
