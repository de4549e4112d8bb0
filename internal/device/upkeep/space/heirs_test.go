package space

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// emptyFolder counts the names that are looked for in it.
type emptyFolder struct {
	Core
	folder *tree.Folder
	due    []func()
	looks  int
}

func (c *emptyFolder) Folders() []*tree.Folder { return []*tree.Folder{c.folder} }
func (*emptyFolder) WantNames()                {}

func (c *emptyFolder) Locked(work func())       { work() }
func (c *emptyFolder) Review(work func())       { c.due = append(c.due, work) }
func (c *emptyFolder) Get(k tree.Key) tree.File { return tree.File{Entry: new(entry.Entry), Key: k} }

func (c *emptyFolder) PathWithin(_ *tree.Folder, place *wire.Place) string { return string(place.Name) }

func (c *emptyFolder) At(*tree.Folder, *wire.Place) tree.File {
	c.looks++
	return tree.File{}
}

func (c *emptyFolder) looksAfter(change func()) int {
	c.looks, c.due = 0, nil
	change()
	for _, work := range c.due {
		work()
	}
	return c.looks
}

func TestANewNameCostsNothingForPinsThatWaitElsewhere(t *testing.T) {
	state := faultdisk.New(faultdisk.Memory(), 1).Boot()
	rows, _, err := index.Open(state, new(sync.Mutex), 1)
	require.NoError(t, err)
	core := &emptyFolder{folder: &tree.Folder{Folder: new(entry.Folder)}}
	file := func(name string, id int) tree.File {
		return tree.File{Entry: &entry.Entry{Place: tree.PlaceIn(wire.RootDirectory, name), Keep: entry.Keep_PINNED}, Key: core.folder.Key(uint64(id))}
	}
	const pins = 1000
	s := New(Config{Core: core, Index: rows})
	for i := range pins {
		require.Equal(t, 1, core.looksAfter(func() { s.PassPin(file(fmt.Sprint("frame", i), 10+i), &wire.Revision{Deleted: true}) }))
	}
	placing := func(name string) int { return core.looksAfter(func() { s.notePlaced(file(name, 5), nil) }) }
	require.Zero(t, placing("other"))
	require.Equal(t, 1, placing("frame7"))

	s = New(Config{Core: core, Index: rows})
	require.Equal(t, pins, placing("other"), "a stop may have cut a search short")
	require.Zero(t, placing("another"))
	require.Equal(t, 1, placing("frame7"))
}
