package tether

import (
	"fmt"
	"math"
	"os"
	"strings"

	"vouch/internal/device/front/process"
	"vouch/internal/device/rules/filelock"
)

// Bequest is a lock on a whole file, as the name of an empty file in shared memory tells it to the next client.
// Such a lock often guards something else, and its holder does not notice if the client stops.
// A lock on bytes gets one only at a handover, since a database takes thousands a second.
type Bequest struct {
	filelock.Lock
	Connection uint64 // Zero from the fifth release, which kept none.
	On         process.File
	Opener     process.Opener
	MayDesert  bool // The kernel may not tell of its end.
}

const (
	// The field after the session is unused. A client that is upgraded finds the sixth release's names, which have it.
	bequestName = "lock-%x-%x-%t-%d-%x-%x-%d-%d-%d-%d-%x-%x-%x-%d-%t"
	// bytesPrefix keeps earlier releases from taking a lock on bytes for a whole one.
	bytesPrefix = "bytes-%x-%x-"
	// leastFields end with the session, as the fifth release's names do.
	leastFields = 7
)

// Name returns the name of its file.
func (b Bequest) Name() string {
	var prefix string
	if !b.IsWhole() {
		prefix = fmt.Sprintf(bytesPrefix, b.First, b.Last)
	}
	return prefix + fmt.Sprintf(bequestName, b.File, b.Owner.ID, b.Owner.Flock, b.Mode, b.On.Device, b.On.Inode,
		b.Opener.Session, 0, b.Opener.Process, b.Opener.Started, b.Connection, b.Node, b.Handle, b.Process, b.MayDesert)
}

// Bequests returns those in a device's shared memory.
func Bequests(memory string) (found []Bequest) {
	items, _ := os.ReadDir(memory)
	for _, item := range items {
		b := Bequest{Lock: filelock.Lock{Last: math.MaxInt64}}
		name := item.Name()
		if _, err := fmt.Sscanf(name, bytesPrefix, &b.First, &b.Last); err == nil {
			name = strings.TrimPrefix(name, fmt.Sprintf(bytesPrefix, b.First, b.Last))
		}
		if n, _ := fmt.Sscanf(name, bequestName, &b.File, &b.Owner.ID, &b.Owner.Flock, &b.Mode, &b.On.Device, &b.On.Inode,
			&b.Opener.Session, new(int), &b.Opener.Process, &b.Opener.Started, &b.Connection, &b.Node, &b.Handle, &b.Process, &b.MayDesert); n < leastFields {
			continue
		}
		if item.Name() != b.Name() {
			_ = os.Rename(memory+"/"+item.Name(), memory+"/"+b.Name())
		}
		found = append(found, b)
	}
	return found
}
