package content

import (
	"errors"
	"io/fs"

	"vouch/internal/disk"
)

// IsSealedOff reports whether an error from Identify will last. Any other is no evidence against the file.
func IsSealedOff(err error) bool { return disk.IsAbsence(err) || errors.Is(err, fs.ErrPermission) }

// IsLinked reports whether a regular file has another name.
func (s *Store) IsLinked(name string) (bool, error) {
	info, err := s.cfg.Disk.Lstat(name)
	if disk.IsAbsence(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	_, links := StatOf(info)
	return info.Mode().IsRegular() && links > 1, nil
}

// BytesOnDisk measures a body that may have gaps.
func (s *Store) BytesOnDisk(body uint64) int64 {
	info, err := s.cfg.Disk.Lstat(Path(ID(body)))
	if err != nil {
		return 0
	}
	if allocated := disk.StatOf(info).Allocated; allocated > 0 {
		return min(info.Size(), allocated)
	}
	return info.Size()
}
