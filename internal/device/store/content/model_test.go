package content

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
)

var seeds = flag.Int("seeds", 24, "how many seeds the random tests try")

// save is a version and the bytes that it must read as.
type save struct {
	*Version
	want, base []byte
}

// model drives one file at random and compares it with a slice of bytes.
type model struct {
	*rig
	scale   int
	latest  *save
	queue   []*save // Not retired.
	readers []*save
}

func (m *model) position() int {
	at := m.random.IntN(m.scale)
	switch m.random.IntN(6) {
	case 0, 1:
		return at - at%pageSize
	case 2:
		return at - at%blockSize
	}
	return at
}

func (m *model) change(d *Draft, old []byte) []byte {
	at, length := m.position(), 1+m.random.IntN(3*pageSize)
	switch m.random.IntN(8) {
	case 0:
		require.NoError(m.t, d.Truncate(m.ctx, int64(at)))
		return resized(old, at)
	case 1:
		length = m.position()
		require.NoError(m.t, d.PunchHole(m.ctx, int64(at), int64(length)))
		changed := slices.Clone(old)
		clear(changed[min(at, len(old)):min(at+length, len(old))])
		return changed
	case 2, 3:
		at = len(old)
	case 4:
		length = 1 + m.position()
	}
	data := m.data(length)
	require.NoError(m.t, d.WriteAt(m.ctx, data, int64(at)))
	return overwritten(old, data, at)
}

func (m *model) write() {
	var d *Draft
	var base, want, synced []byte
	if m.latest == nil || m.random.IntN(6) == 0 {
		d = m.create(nil)
	} else {
		d, base, want = m.edit(m.latest.Version, nil, 0), m.latest.want, m.latest.want
	}
	for range 1 + m.random.IntN(4) {
		if want = m.change(d, want); m.random.IntN(3) == 0 {
			require.NoError(m.t, d.Sync())
			synced = want
		}
	}
	m.requireReads(want, d)
	if synced != nil && m.random.IntN(3) == 0 {
		m.crashWithDraft(d.ID(), want, synced)
		return
	}
	v := m.seal(d)
	require.True(m.t, contentOf(want).EqualVT(v.Manifest().Content))
	m.replace(&save{Version: v, want: want, base: base})
}

func (m *model) replace(next *save) {
	if m.latest != nil {
		if m.random.IntN(3) == 0 {
			m.readers = append(m.readers, m.latest)
		} else {
			m.latest.Close()
		}
	}
	m.latest, m.queue = next, append(m.queue, next)
}

func (m *model) download() {
	if m.latest == nil || len(m.queue) > 0 {
		return
	}
	want := overwritten(m.latest.want, m.data(100), m.position())
	if m.random.IntN(3) == 0 {
		want = resized(want, m.position())
	}
	m.offline = false
	v, err := m.Download(m.ctx, someName, m.publish(want), m.latest.Version, nil)
	require.NoError(m.t, err)
	m.offline = true
	m.replace(&save{Version: v, want: want, base: m.latest.want})
}

// upload checks what the servers would be sent for the oldest save.
func (m *model) upload() {
	if len(m.queue) == 0 {
		return
	}
	s := m.queue[0]
	content := contentOf(s.want)
	for block := range blockCount(content) {
		data, err := s.Block(m.ctx, block)
		require.NoError(m.t, err)
		requireSame(m.t, s.want[blockStart(block):][:content.BlockLength(block)], data)
		patch, err := s.Patch(m.ctx, block)
		require.NoError(m.t, err)
		if patch != nil {
			_, err := blockcodec.Decode(patch, s.base[blockStart(block):min(blockStart(block+1), int64(len(s.base)))])
			require.NoError(m.t, err)
		}
	}
	if s == m.latest {
		m.install()
	}
	require.NoError(m.t, m.Sync(s.Version))
	s.Retire()
	m.queue = m.queue[1:]
}

func (m *model) install() {
	if m.latest != nil {
		require.NoError(m.t, m.Sync(m.latest.Version))
		requireSame(m.t, m.latest.want, m.file(Path(m.apply(m.latest.Version).Body)))
	}
}

// crash returns the drafts that were recovered.
func (m *model) crash() (drafts []Recovered) {
	for _, s := range m.queue {
		require.NoError(m.t, m.Sync(s.Version))
	}
	var manifest Manifest
	if m.latest != nil {
		manifest = m.latest.Manifest()
	}
	if m.random.IntN(3) == 0 {
		m.boot()
	} else {
		m.cutPower()
	}
	m.readers = nil
	versions := map[ID]*Version{}
	for _, found := range m.recovered {
		if found.Draft != nil {
			drafts = append(drafts, found)
		} else {
			versions[found.ID] = found.Version
		}
	}
	for _, s := range m.queue {
		id := s.ID()
		require.NotNil(m.t, versions[id])
		s.Version = versions[id]
		if delete(versions, id); s != m.latest {
			s.Close()
		}
	}
	for _, v := range versions {
		v.Retire()
		v.Close()
	}
	if m.latest != nil && !slices.Contains(m.queue, m.latest) {
		var err error
		m.latest.Version, err = m.Open(someName, manifest)
		require.NoError(m.t, err)
	}
	return drafts
}

func (m *model) crashWithDraft(id ID, written, synced []byte) {
	drafts := m.crash()
	require.Len(m.t, drafts, 1)
	found := drafts[0]
	require.Equal(m.t, id, found.ID)
	require.False(m.t, found.Broken)
	require.True(m.t, found.Synced)
	got := make([]byte, found.Draft.Size())
	_, err := found.Draft.ReadAt(m.ctx, got, 0)
	require.NoError(m.t, err)
	if string(written) == string(synced) {
		requireSame(m.t, synced, got)
	}
	var base []byte
	if m.latest != nil {
		base = m.latest.want
	}
	want := m.change(found.Draft, got)
	m.replace(&save{Version: m.seal(found.Draft), want: want, base: base})
}

func TestRandomHistoriesReadAsWrittenWithoutTheNetwork(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &model{rig: newRig(t, uint64(seed)), scale: []int{3 * pageSize, 2 * smallFile, 2 * smallFile, 5 * blockSize / 2}[seed%4]}
			m.offline = true
			steps := []func(){
				m.write, m.write, m.write, m.download, m.upload, m.upload, m.upload, m.install,
				func() { require.NoError(t, m.Tidy()) },
				func() { require.Empty(t, m.crash()) },
			}
			for range min(60, (200<<20)/m.scale) {
				steps[m.random.IntN(len(steps))]()
				if m.latest != nil {
					for _, s := range slices.Concat(m.queue, m.readers, []*save{m.latest}) {
						m.requireReads(s.want, s)
					}
				}
			}
			require.Empty(t, m.damage)
			require.Empty(t, m.quarantined())
			m.requireNothingLeft()
		})
	}
}

func (m *model) requireNothingLeft() {
	for len(m.queue) > 0 {
		m.upload()
	}
	for _, s := range m.readers {
		s.Close()
	}
	if m.latest != nil {
		m.latest.Close()
	}
	m.background.Wait()
	for range 20 {
		require.NoError(m.t, m.Tidy())
	}
	files, err := m.medium.Files(draftsDir)
	require.NoError(m.t, err)
	require.Equal(m.t, []string{journalName}, files)
	require.Empty(m.t, m.bodies)
}
