package wire

import (
	"bytes"
	"errors"
	"fmt"
)

// The limits that devices and servers both enforce.
const (
	BlockSize     = 4 << 20
	MaxFileSize   = 1 << 40
	MaxNameBytes  = 255
	MaxDepth      = 256
	MaxLinkBytes  = 4095
	MaxXattrBytes = 64 << 10 // All of one file's names and values.
	MaxCommitOps  = 1024
	// MaxCommitsOut is how many commits to one folder a device may have unanswered.
	MaxCommitsOut = 64
	// MaxSmallBytes is the largest block that is handled as small: in batches, ahead of large ones.
	MaxSmallBytes = 256 << 10
	// MaxInlineBlockBytes is the largest block or patch that goes inline with a commit or an update.
	MaxInlineBlockBytes = 1 << 20
)

// CheckName reports why name cannot be an entry in a directory.
func CheckName(name []byte) error {
	switch {
	case len(name) == 0, string(name) == ".", string(name) == "..":
		return fmt.Errorf("%q is not a usable name", name)
	case len(name) > MaxNameBytes:
		return fmt.Errorf("a name of %d bytes is over the limit of %d", len(name), MaxNameBytes)
	case bytes.ContainsAny(name, "/\x00"):
		return fmt.Errorf("the name %q contains a slash or a zero byte", name)
	}
	return nil
}

// Check reports why an op is malformed, whatever its folder holds.
func (op *Op) Check() error {
	_, knownVerb := Op_Verb_name[int32(op.GetVerb())]
	switch {
	case len(op.GetId()) != IDSize:
		return fmt.Errorf("an op's id must be %d bytes", IDSize)
	case !knownVerb:
		return fmt.Errorf("unknown verb %d", op.Verb)
	case op.Verb == Op_CREATE && len(op.Parent) != 0:
		return errors.New("a new file has no parent")
	case op.Verb != Op_CREATE && len(op.Parent) != IDSize:
		return fmt.Errorf("a parent must be %d bytes", IDSize)
	case op.Verb == Op_WRITE && op.Kind == Kind_DIRECTORY:
		return errors.New("a directory cannot be written")
	}
	writes := op.Verb == Op_CREATE || op.Verb == Op_WRITE
	return errors.Join(checkFile(op.File, op.Kind, op.Place), op.Attributes.check(), op.Content.check(op.Kind, writes))
}

// MaxReasonBytes is the longest reason that a mark of doubt keeps.
const MaxReasonBytes = 512

// Check reports why a revision from the network must not touch a disk.
func (r *Revision) Check() error {
	if len(r.GetId()) != IDSize {
		return fmt.Errorf("a revision's id must be %d bytes", IDSize)
	}
	return errors.Join(checkFile(r.File, r.Kind, r.Place), r.Attributes.check(), r.Content.check(r.Kind, !r.Deleted))
}

func checkFile(file uint64, kind Kind, place *Place) error {
	if _, known := Kind_name[int32(kind)]; !known {
		return fmt.Errorf("unknown kind %d", kind)
	}
	if file <= RootDirectory || place.GetDirectory() == 0 {
		return errors.New("a file and its directory need ids of their own")
	}
	return CheckName(place.Name)
}

func (a *Attributes) check() error {
	if a.GetMode()&^0o777 != 0 {
		return fmt.Errorf("mode %#o has more than permission bits", a.Mode)
	}
	for _, xattr := range a.GetXattrs() {
		if !bytes.HasPrefix(xattr.GetName(), []byte("user.")) || bytes.IndexByte(xattr.Name, 0) >= 0 {
			return fmt.Errorf("%q is not a user.* attribute", xattr.GetName())
		}
	}
	if total := a.XattrBytes(); total > MaxXattrBytes {
		return fmt.Errorf("%d bytes of extended attributes are over the limit of %d", total, MaxXattrBytes)
	}
	return nil
}

func (c *Content) check(kind Kind, expected bool) error {
	target := c.GetLinkTarget()
	switch {
	case !expected || kind == Kind_DIRECTORY:
		if c.SizeVT() != 0 {
			return errors.New("content where none belongs")
		}
	case kind == Kind_SYMLINK:
		if len(target) == 0 || len(target) > MaxLinkBytes || bytes.IndexByte(target, 0) >= 0 || len(c.Hashes) != 0 {
			return fmt.Errorf("a link needs a target of 1 to %d bytes, and no blocks", MaxLinkBytes)
		}
	case c.GetSize() > MaxFileSize:
		return fmt.Errorf("a file of %d bytes is over the limit of %d", c.Size, uint64(MaxFileSize))
	case len(c.GetHashes()) != BlockCount(c.GetSize())*HashSize || len(target) != 0:
		return fmt.Errorf("a file of %d bytes needs %d hashes, and no link target", c.GetSize(), BlockCount(c.GetSize()))
	}
	return nil
}
