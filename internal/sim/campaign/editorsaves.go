package campaign

import (
	"errors"
	"os"
	"slices"
)

const overwrite = os.O_WRONLY | os.O_CREATE | os.O_TRUNC

// editRun is an edit under way. Anything may happen between two of its steps.
type editRun struct {
	*editors
	*edit
	program       *program
	deletes       bool // And saves nothing.
	steps         []step
	writer, mover process // Either may be the program's child.
	children      []process
	file          file
	data          []byte // What it writes.
	result        []byte // What the program takes the document to hold afterwards, if it knows.
	synced        bool
}

type step func(*editRun) error

// editorSave is one way in which a program saves a document.
type editorSave struct {
	name  string
	steps func(s *editRun) []step
}

var editorSaves = []editorSave{
	{"truncate and write", func(s *editRun) []step { return writeTo(s.name, overwrite) }},
	{"write and truncate", func(s *editRun) []step {
		return []step{opening(s.name, os.O_RDWR), writeHalf, writeRest, func(s *editRun) error { return s.file.truncate(int64(len(s.data))) }, closing}
	}},
	{"temporary and rename", func(s *editRun) []step {
		temporary := s.temporaryName()
		return append(writeTo(temporary, os.O_RDWR|os.O_CREATE|os.O_EXCL), renaming(temporary, s.name))
	}},
	{"temporary, delete and rename", func(s *editRun) []step {
		temporary := s.temporaryName()
		return append(writeTo(temporary, overwrite), deleting, renaming(temporary, s.name))
	}},
	{"move away and create", func(s *editRun) []step {
		backup := s.name + []string{"~", ".bak"}[s.random.IntN(2)]
		return append(append([]step{renaming(s.name, backup)}, writeTo(s.name, overwrite)...),
			func(s *editRun) error { return s.client.unlink(s.mover, backup) })
	}},
	{"delete and create", func(s *editRun) []step { return append([]step{deleting}, writeTo(s.name, overwrite)...) }},
	{"patch", func(s *editRun) []step { return patching(s, false) }},
	{"mapped patch", func(s *editRun) []step { return patching(s, true) }},
	{appending, func(s *editRun) []step {
		s.data, s.result = s.mark.bytes(), nil
		return []step{opening(s.name, os.O_WRONLY|os.O_APPEND), func(s *editRun) error {
			size, err := s.file.size()
			return errors.Join(err, s.file.write(s.data, size, false))
		}, closing}
	}},
	{justDeleting, func(*editRun) []step { return []step{deleting} }},
}

const (
	appending    = "append"
	justDeleting = "delete"
)

func (s *editRun) temporaryName() string {
	return s.freshName() + []string{".tmp", ".x7Kq"}[s.random.IntN(2)]
}

func writeTo(name string, flags int) []step {
	return []step{opening(name, flags), writeHalf, writeRest, closing}
}

// patching rewrites the page of marks from what the program has in hand.
func patching(s *editRun, mapped bool) []step {
	s.data = s.data[:pageSize]
	if s.result = nil; s.base != nil {
		s.result = slices.Concat(s.data, s.base[pageSize:])
	}
	return []step{opening(s.name, os.O_RDWR), func(s *editRun) error {
		if mapped {
			if err := s.file.pageIn(0); err != nil {
				return err
			}
		}
		return s.file.write(s.data, 0, mapped)
	}, closing}
}

func opening(name string, flags int) step {
	return func(s *editRun) error {
		s.judge.taking(s.edit, s.servers.files())
		if name == s.name && flags&os.O_RDWR != 0 {
			s.by.mayHaveRead = s.by.mayHaveRead || !s.inChild
			s.judge.mayHaveLooked(name)
		}
		file, err := s.client.open(s.writer, name, flags)
		if err == nil {
			s.file = file
		}
		return err
	}
}

func writeHalf(s *editRun) error {
	return s.file.write(s.data[:len(s.data)/2], 0, false)
}

func writeRest(s *editRun) error {
	return s.file.write(s.data[len(s.data)/2:], int64(len(s.data)/2), false)
}

func closing(s *editRun) error {
	if s.synced {
		if err := s.file.sync(); err != nil {
			return err
		}
	}
	if !s.appends {
		s.judge.finishing(s.data)
	}
	return s.closeFile(false)
}

func (s *editRun) closeFile(killed bool) error {
	file := s.file
	if s.file = nil; file == nil {
		return nil
	}
	defer file.release()
	return file.flush(killed)
}

func renaming(from, to string) step {
	return func(s *editRun) error {
		if from == s.name {
			s.takeName()
			s.judge.backingUp(s.edit, to, s.servers.files()[to].data)
		}
		return s.client.rename(s.mover, from, to)
	}
}

func deleting(s *editRun) error {
	s.takeName()
	return s.client.unlink(s.mover, s.name)
}

func (s *editRun) takeName() {
	s.judge.taking(s.edit, s.servers.files())
	s.judge.unlinking(s.edit)
}
