package pack

import (
	"slices"

	"vouch/internal/wire"
)

// Keep starts the grace of each copy again. It writes only to the index: a crash
// that undoes it can cost an upload, and never a block that a revision names.
func (s *Store) Keep(keys []wire.BlockKey) error {
	for keys := range slices.Chunk(keys, keysAtOnce) {
		err := s.update(func(c *change) error {
			for _, key := range keys {
				e, err := c.get(key)
				if err != nil {
					return err
				}
				if e.exists() {
					e.touched = uint32(s.now().Unix())
					c.set(key, e)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
