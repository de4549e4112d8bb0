// Package seenfile keeps a seen.Table across a restart of the client, which programs outlive.
//
// The log lies in memory that lasts as long as they do, so nothing that befalls the state directory
// touches it. A file of the same name in the state directory says what a missing log means: nothing,
// if the machine has been started since. After a clean stop that file holds the entries too.
//
// Both are a header and then entries, in frames of 112 bytes. Each ends in an XXH3 of the rest:
//
//	magic  boot  run  written  complete  zeros
//	16     8     8    8        1
//
//	process  stamp  gaps  path  file  content  theirs  revision  its file  glanced  deleted  source  kind  zeros
//	4        8      16    8     8     8        8       16        8         8        8        1       1
package seenfile

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/seen"
	"vouch/internal/disk"
)

// Name is the file's in both directories.
const Name = "seen"

const (
	frameBytes = 112
	// writeTime is more than writing the file takes. One that changed later than that came from a backup.
	writeTime = 5 * time.Second
	// slack is how many entries the log may have beyond twice what it was written with.
	slack = 4096
)

var magic = [16]byte([]byte("vouch seen 1\n\x00\x00\x00"))

type header struct {
	Magic    [16]byte
	Boot     uint64
	Run      uint64 // Counts the client's starts.
	Written  int64
	Complete bool // The entries that follow are all there are.
}

// Homes are where the files lie. Memory may be nil. Boot differs after each start of the machine.
type Homes struct {
	State, Memory disk.FS
	Boot          uint64
}

// File is the open log. Its caller keeps calls apart.
type File struct {
	// IsFirst says that neither home had a sign of an earlier run since the machine started.
	IsFirst bool
	// WentBack says that the state directory is a copy, or was left by an earlier run than the last.
	WentBack bool

	homes       Homes
	run         uint64
	log         disk.File // Nil unless it has every entry.
	count, room int64     // In frames.
}

// Open returns the entries of the last run, and false if some may be missing. The log takes no entries before Rewrite.
func Open(homes Homes) (f *File, entries []seen.Entry, whole bool) {
	log, noted := read(homes.Memory), read(homes.State)
	f = &File{homes: homes, run: max(log.Run, noted.Run) + 1, room: math.MaxInt64}
	f.WentBack = noted.isCopy || noted.Run != 0 && noted.Run < log.Run
	f.IsFirst = (log.Run == 0 || log.Boot != homes.Boot) && (noted.Run == 0 || noted.Boot != homes.Boot)
	switch {
	case log.Complete && log.Boot == homes.Boot && (log.Run >= noted.Run || noted.Boot != homes.Boot):
		entries, whole = log.entries, true
	case noted.Run == 0 || noted.isCopy:
	case noted.Boot != homes.Boot:
		whole = true
	default:
		entries, whole = noted.entries, noted.Complete
	}
	f.note(false, nil)
	return f, entries, whole
}

// Append adds an entry. A log that misses one is removed, so that it never passes for whole.
func (f *File) Append(e seen.Entry) {
	if f.log != nil {
		if _, err := f.log.WriteAt(appendEntry(make([]byte, 0, frameBytes), e), f.count*frameBytes); err != nil {
			f.removeLog()
		}
	}
	f.count++
}

// NeedsRewrite reports whether the log has been given far more entries than it was last written with.
func (f *File) NeedsRewrite() bool { return f.count > f.room }

// Rewrite replaces the log.
func (f *File) Rewrite(entries []seen.Entry) {
	f.count = int64(len(entries)) + 1
	if f.room = 2*f.count + slack; f.homes.Memory == nil {
		return
	}
	log, err := f.write(f.homes.Memory, true, entries)
	if err != nil {
		f.removeLog()
		return
	}
	f.closeLog()
	f.log = log
}

// Close leaves the entries in the state directory too, since a log-out may empty the memory.
func (f *File) Close(entries []seen.Entry) {
	f.Rewrite(entries)
	f.closeLog()
	f.note(true, entries)
}

func (f *File) closeLog() {
	if f.log != nil {
		_, f.log = f.log.Close(), nil
	}
}

func (f *File) removeLog() {
	f.closeLog()
	_ = f.homes.Memory.Remove(Name)
}

// note writes the file in the state directory, or else removes it, which works on a full disk too. Its absence is a doubt.
func (f *File) note(complete bool, entries []seen.Entry) {
	file, err := f.write(f.homes.State, complete, entries)
	if err != nil || errors.Join(file.Close(), f.homes.State.SyncDir(".")) != nil {
		_ = f.homes.State.Remove(Name)
	}
}

func (f *File) write(home disk.FS, complete bool, entries []seen.Entry) (disk.File, error) {
	const temporary = Name + ".new"
	data, _ := binary.Append(make([]byte, 0, (len(entries)+1)*frameBytes), binary.BigEndian, header{magic, f.homes.Boot, f.run, time.Now().UnixNano(), complete})
	data = endFrame(data, 0)
	for _, e := range entries {
		data = appendEntry(data, e)
	}
	file, err := home.OpenFile(temporary, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = home.Rename(temporary, Name)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), home.Remove(temporary))
	}
	return file, nil
}

// contents is a file as it was found. It is all zeros if the file is missing, damaged or of another version.
type contents struct {
	header
	entries []seen.Entry
	isCopy  bool
}

func read(home disk.FS) (found contents) {
	data, changed := readFile(home, Name)
	if len(data) == 0 || len(data)%frameBytes != 0 || !decodeFrame(data[:frameBytes], &found.header) || found.Magic != magic {
		return contents{}
	}
	for frame := range slices.Chunk(data[frameBytes:], frameBytes) {
		var e seen.Entry
		if !decodeFrame(frame, &e) {
			return contents{}
		}
		found.entries = append(found.entries, e)
	}
	found.isCopy = changed.After(time.Unix(0, found.Written).Add(writeTime))
	return found
}

// readFile returns nothing unless the whole file can be read.
func readFile(home disk.FS, name string) (data []byte, changed time.Time) {
	if home == nil {
		return nil, changed
	}
	file, err := home.OpenFile(name, os.O_RDONLY, 0)
	if err != nil {
		return nil, changed
	}
	defer file.Close()
	info, statErr := file.Stat()
	if data, err = io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64)); err != nil || statErr != nil {
		return nil, changed
	}
	return data, disk.ChangeTime(info)
}

const sumAt = frameBytes - 8

// appendEntry writes what binary.Append would, in a tenth of the time.
func appendEntry(data []byte, e seen.Entry) []byte {
	start, order := len(data), binary.BigEndian
	data = order.AppendUint32(data, uint32(e.Process))
	for _, number := range [...]uint64{e.Stamp, uint64(e.Gaps.Reads), uint64(e.Gaps.Saves), e.Path, e.File, uint64(e.Content), uint64(e.Theirs)} {
		data = order.AppendUint64(data, number)
	}
	data = append(data, e.Revision[:]...)
	for _, number := range [...]uint64{e.RevisionOf, uint64(e.Glanced), uint64(e.Deleted)} {
		data = order.AppendUint64(data, number)
	}
	return endFrame(append(data, byte(e.Source), byte(e.Kind)), start)
}

func endFrame(data []byte, start int) []byte {
	data = append(data, make([]byte, start+sumAt-len(data))...)
	return binary.BigEndian.AppendUint64(data, xxh3.Hash(data[start:]))
}

func decodeFrame(frame []byte, value any) bool {
	_, err := binary.Decode(frame, binary.BigEndian, value)
	return err == nil && binary.BigEndian.Uint64(frame[sumAt:]) == xxh3.Hash(frame[:sumAt])
}
