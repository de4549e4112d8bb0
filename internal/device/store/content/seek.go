package content

import (
	"syscall"

	"vouch/internal/wire"
)

// Seek returns where the next hole, or the next data, starts. A file is all data unless it is known to hold what was saved.
func Seek(saved *wire.Content, known bool, size, offset int64, hole bool) (int64, error) {
	for at := offset; at >= 0 && at < size; at += wire.BlockSize - at%wire.BlockSize {
		if hole == (known && IsHole(saved, int(at/wire.BlockSize))) {
			return at, nil
		}
	}
	if hole && offset >= 0 && offset < size {
		return size, nil
	}
	return 0, syscall.ENXIO
}
