package intake

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/store/sectors"
	"vouch/internal/device/vfs"
	"vouch/internal/disk"
)

// The log is a file in the state directory, which exists only during a run. It is a series of frames:
//
//	checksum:8  header  text
//
// The checksum is XXH3 of the header, seeded with the frame's offset. The log is not synced, so it counts only until
// the machine stops: to lose it then is as if the program had been slower. Only one that the core has refused is.
const (
	// LogName is that file.
	LogName    = "intake"
	logVersion = 1
)

type kind uint8

// These are stored.
const (
	began         kind = iota + 1 // Offset is the version, Inode the boot, and Flags says whether it was refused.
	sawPrograms                   // Its text is a process's []person.
	madeDirectory                 // The text of these three is a path.
	madeFile
	changed
	wrote
	closed
	released
	disowned // Nothing before it counts.

	lookedUp // It is never logged.
)

type header struct {
	Kind                kind
	Length              uint32
	TextSum             uint64 // Taken from the program's own buffer.
	Reached             int64  // The core had heard all frames that end by here.
	At                  int64
	Node                vfs.Node
	Inode, Parent       uint64
	Process             vfs.Process
	Flags               int32
	Offset              int64
	SetsMode, SetsMtime bool
	Mode                fs.FileMode
	MtimeNs             int64
}

type frame struct {
	header
	text []byte
	end  int64
}

var (
	order      = binary.LittleEndian
	frameBytes = 8 + binary.Size(header{})
)

func (h *header) makes() bool { return h.Kind == madeDirectory || h.Kind == madeFile }

func (h *header) change() (change vfs.Change) {
	if h.SetsMode {
		change.Mode = new(h.Mode)
	}
	if h.SetsMtime {
		change.Mtime = new(time.Unix(0, h.MtimeNs))
	}
	return change
}

func appendFrame(to []byte, at int64, f *frame) []byte {
	start := len(to)
	f.Length, f.TextSum, f.end = uint32(len(f.text)), xxh3.Hash(f.text), at+int64(frameBytes+len(f.text))
	to, _ = binary.Append(order.AppendUint64(to, 0), order, &f.header) // Its size is fixed.
	order.PutUint64(to[start:], xxh3.HashSeed(to[start+8:], uint64(at)))
	return append(to, f.text...)
}

// parse returns the sound frames. A kill can only cut the last one short, so any other fault is damage.
func parse(data []byte) (frames []frame, isDamaged bool) {
	for at := 0; at+frameBytes <= len(data); {
		head, f := data[at+8:at+frameBytes], frame{}
		if order.Uint64(data[at:]) != xxh3.HashSeed(head, uint64(at)) {
			at, isDamaged = at+1, true
			continue
		}
		_, _ = binary.Decode(head, order, &f.header) // Its size is fixed.
		if at += frameBytes + int(f.Length); at > len(data) {
			break
		}
		if f.text, f.end = data[at-int(f.Length):at:at], int64(at); xxh3.Hash(f.text) == f.TextSum {
			frames = append(frames, f)
		} else {
			isDamaged = true
		}
	}
	return frames, isDamaged
}

type log struct {
	disk      disk.FS
	boot      uint64
	file      disk.File
	size      int64
	unwritten []byte
	isOwned   bool // It has frames that count.
}

func (l *log) heading(isRefused bool) *frame {
	f := &frame{header: header{Kind: began, Offset: logVersion, Inode: l.boot}}
	if isRefused {
		f.Flags = 1
	}
	return f
}

// add has a frame go with the next write.
func (l *log) add(f *frame) {
	if l.file == nil && len(l.unwritten) == 0 {
		l.unwritten = appendFrame(l.unwritten, 0, l.heading(false))
	}
	l.unwritten, l.isOwned = appendFrame(l.unwritten, l.size+int64(len(l.unwritten)), f), true
}

// write may leave a part of the frames behind if it fails. The log must then be disowned.
func (l *log) write() (err error) {
	data := l.unwritten
	l.unwritten = data[:0]
	if l.file == nil {
		_ = l.disk.Remove(LogName) // The open reports one that stays.
		file, err := l.disk.OpenFile(LogName, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		l.file = file
	}
	if _, err = l.file.WriteAt(data, l.size); err != nil {
		l.size = maxLogBytes
		return err
	}
	l.size += int64(len(data))
	return nil
}

func (l *log) disown() {
	if l.isOwned && l.file != nil && l.size < maxLogBytes {
		l.add(&frame{header: header{Kind: disowned}})
		l.isOwned = l.write() != nil
	}
	if l.isOwned {
		l.remove()
	}
}

func (l *log) remove() {
	if l.file != nil {
		_ = l.disk.Remove(LogName) // If it stays, a restart finds its files in the core.
	}
	l.close()
}

// keep leaves the file as it is, for however long the core refuses what it holds.
func (l *log) keep() {
	if l.file != nil {
		_, err := l.file.WriteAt(appendFrame(nil, 0, l.heading(true)), 0)
		_ = errors.Join(err, l.file.Sync(), l.disk.SyncDir(".")) // Only a power cut would show a failure, and no program has synced these files.
	}
	l.close()
}

func (l *log) close() {
	if l.file != nil {
		_ = l.file.Close()
	}
	*l = log{disk: l.disk, boot: l.boot}
}

// readLog returns nil if there is none.
func readLog(fsys disk.FS) ([]byte, error) {
	file, err := sectors.Open(fsys, LogName)
	if disk.IsAbsence(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, min(file.Size(), 2*maxLogBytes))
	_, err = io.ReadFull(io.NewSectionReader(file, 0, file.Size()), data)
	return data, err
}
