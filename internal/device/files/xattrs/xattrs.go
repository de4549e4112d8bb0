// Package xattrs answers a front end's calls about extended attributes.
package xattrs

import (
	"bytes"
	"slices"
	"strings"
	"syscall"

	"vouch/internal/device/rules/report"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

// Calls is those of a vfs.FileSystem.
type Calls struct {
	// of returns a node's, by name, and stateOf the value of report.StateAttribute.
	of      func(vfs.Node) ([]*wire.Xattr, error)
	stateOf func(vfs.Node) ([]byte, error)
	// edit gives change a copy of a node's attributes, and keeps it unless that fails.
	edit func(n vfs.Node, setsTime bool, change func(*wire.Attributes) error) error
}

func findXattr(xattrs []*wire.Xattr, name string) (int, bool) {
	return slices.BinarySearchFunc(xattrs, []byte(name), func(x *wire.Xattr, name []byte) int { return bytes.Compare(x.Name, name) })
}

// GetXattr returns an extended attribute. The caller must not change it.
func (c Calls) GetXattr(number vfs.Node, name string) ([]byte, error) {
	// Told this, ls stops asking each file for its ACL and its security label.
	if !strings.HasPrefix(name, "user.") {
		return nil, syscall.ENOTSUP
	} else if name == report.StateAttribute {
		return c.stateOf(number)
	}
	xattrs, err := c.of(number)
	if err != nil {
		return nil, err
	}
	if i, found := findXattr(xattrs, name); found {
		return xattrs[i].Value, nil
	}
	return nil, syscall.ENODATA
}

// ListXattr names a node's extended attributes.
func (c Calls) ListXattr(number vfs.Node) ([]string, error) {
	xattrs, err := c.of(number)
	names := make([]string, len(xattrs))
	for i, xattr := range xattrs {
		names[i] = string(xattr.Name)
	}
	return names, err
}

// SetXattr sets an extended attribute. Only user.* ones are supported.
func (c Calls) SetXattr(number vfs.Node, name string, value []byte, mode vfs.XattrMode) error {
	if !strings.HasPrefix(name, "user.") || strings.ContainsRune(name, 0) {
		return syscall.EOPNOTSUPP
	} else if name == report.StateAttribute {
		return syscall.EPERM
	}
	return c.edit(number, false, func(attributes *wire.Attributes) error {
		xattr := &wire.Xattr{Name: []byte(name), Value: bytes.Clone(value)}
		switch i, found := findXattr(attributes.Xattrs, name); {
		case found && mode == vfs.XattrCreate:
			return syscall.EEXIST
		case !found && mode == vfs.XattrReplace:
			return syscall.ENODATA
		case found:
			attributes.Xattrs[i] = xattr
		default:
			attributes.Xattrs = slices.Insert(attributes.Xattrs, i, xattr)
		}
		if attributes.XattrBytes() > wire.MaxXattrBytes {
			return syscall.ENOSPC
		}
		return nil
	})
}

// RemoveXattr removes an extended attribute.
func (c Calls) RemoveXattr(number vfs.Node, name string) error {
	if !strings.HasPrefix(name, "user.") {
		return syscall.EOPNOTSUPP
	}
	return c.edit(number, false, func(attributes *wire.Attributes) error {
		i, found := findXattr(attributes.Xattrs, name)
		if !found {
			return syscall.ENODATA
		}
		attributes.Xattrs = slices.Delete(attributes.Xattrs, i, i+1)
		return nil
	})
}

// New takes the fields of Calls.
func New(of func(vfs.Node) ([]*wire.Xattr, error), stateOf func(vfs.Node) ([]byte, error), edit func(vfs.Node, bool, func(*wire.Attributes) error) error) Calls {
	return Calls{of, stateOf, edit}
}
