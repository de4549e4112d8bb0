package quarantine

import (
	"errors"
	"slices"
	"strings"
)

// An item knows its folder by id, since a name can pass to another folder.

// NameFolder hears of each folder that the device has, and of each rename.
func (s *Store) NameFolder(id uint64, name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.folders[id] = name
}

// folderOf returns the folder that a path names now, or zero.
func (s *Store) folderOf(filePath string) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	top, _, _ := strings.Cut(filePath, "/")
	for id, name := range s.folders {
		if name == top {
			return id
		}
	}
	return 0
}

func (s *Store) underPresentName(item Item) Item {
	s.mu.Lock()
	defer s.mu.Unlock()
	name, isHere := s.folders[item.Folder]
	if _, within, named := strings.Cut(item.Path, "/"); isHere && named {
		item.Path = name + "/" + within
	}
	item.Homeless = !isHere
	return item
}

// Migrate gives a folder to each item of the sixth release or earlier. It runs before any folder is renamed. find returns zero if it cannot tell.
// It returns the items that are left for SumOlder.
func (s *Store) Migrate(find func(Item) uint64) ([]Item, error) {
	items, err := s.List()
	for _, item := range items {
		if item.Folder != 0 {
			continue
		}
		if described, unread := s.readAbout(item.ID); unread == nil && described.Folder == nil {
			folder := find(item)
			err = errors.Join(err, s.redescribe(item.ID, func(described *about) { described.Folder = &folder }))
		}
	}
	return slices.DeleteFunc(items, func(item Item) bool { return item.Sum != "" }), err
}
