package pack

import "vouch/internal/wire"

// mark is how far each lane got in one boot. The index keeps one for every
// boot, and a rebuilt index has none, since it cannot know what it missed.
type mark struct {
	boot  uint64
	reach [lanes]uint64 // The pack's number, then the offset in it.
}

func (m mark) encode() []byte { return appendNumbers(nil, m.reach[:]...) }

func (s *Store) loadMark(boot uint64) (m mark, found bool, err error) {
	raw, err := s.index.get(numberedRow(bootTable, boot))
	return mark{boot: boot, reach: [lanes]uint64(numbers(raw, lanes))}, raw != nil, err
}

// Mark returns a point that covers every copy stored so far.
func (s *Store) Mark() *wire.StoreMark {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &wire.StoreMark{Boot: s.boot, Small: s.mark.reach[smallLane], Large: s.mark.reach[largeLane]}
}

// Reaches reports whether this disk has been through a mark. If not, it is
// another disk, or an older state of this one, or it has lost records.
func (s *Store) Reaches(seen *wire.StoreMark) (bool, error) {
	m, found, err := s.loadMark(seen.GetBoot())
	return found && m.reach[smallLane] >= seen.GetSmall() && m.reach[largeLane] >= seen.GetLarge(), err
}
