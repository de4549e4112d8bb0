package save

import (
	"bytes"
	"context"
	"io"
	"slices"

	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/rpc"
	"vouch/internal/web/download"
	"vouch/internal/wire"
)

var errPast = rpc.Errorf(rpc.Invalid, "at the top of a folder, the name %s is kept for its past", wire.PastName)

// admit refuses what it can before any byte is stored, since a secret must not reach the servers at all.
func (w Writer) admit(ctx context.Context, u Upload) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	names := bytes.Split(u.Path, []byte("/"))
	for _, name := range names {
		if err := wire.CheckName(name); err != nil {
			return rpc.Errorf(rpc.Invalid, "%v", err)
		}
	}
	switch {
	case u.Size > wire.MaxFileSize || len(names) > wire.MaxDepth:
		return rpc.Errorf(rpc.Invalid, "a file has at most 1 TiB, and lies at most %d levels deep", wire.MaxDepth)
	case string(names[0]) == wire.PastName:
		return errPast
	case u.Insisted:
		return nil
	}
	return w.question(ctx, u.Path, u.Body == nil)
}

// question asks about a new path that a device would keep to itself.
func (w Writer) question(ctx context.Context, path []byte, isDirectory bool) error {
	names := bytes.Split(path, []byte("/"))
	reply, err := w.Browse(ctx, &wire.BrowseRequest{Path: path, Nearest: true})
	switch {
	case rpc.CodeOf(err) == rpc.NotFound:
		return errInTheWay
	case err != nil || bytes.Equal(reply.Found.Path, path): // What syncs already goes on syncing.
		return err
	case sharing.LooksSecret(string(path), isDirectory):
		return Question("it looks like a secret, and everyone in the folder would get it")
	}
	for start := 0; start <= len(reply.Found.Path)+1 && len(names) > 0; start, names = start+len(names[0])+1, names[1:] {
		rules, err := w.rulesIn(ctx, path[:start])
		if err != nil {
			return err
		} else if (rules != nil || start == 0) && rules.Match(string(path[start:]), isDirectory) {
			return Question("the folder ignores such files")
		}
	}
	return nil
}

// rulesIn returns a directory's ignore rules, or nil.
func (w Writer) rulesIn(ctx context.Context, directory []byte) (*ignore.Rules, error) {
	reply, err := w.Browse(ctx, &wire.BrowseRequest{Path: slices.Concat(directory, []byte(ignore.FileName))})
	if rpc.CodeOf(err) == rpc.NotFound || err == nil && reply.Found.Revision.Kind != wire.Kind_FILE {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(download.NewReader(ctx, w.Blocks, w.FolderID(), reply.Found.Revision.Content), ignore.MaxBytes+1))
	if err != nil {
		return nil, err
	}
	parse := ignore.ParseNested
	if len(directory) == 0 {
		parse = ignore.Parse
	}
	rules, err := parse(text)
	if err != nil {
		return nil, Question("the folder's ignore rules cannot be read: " + err.Error())
	}
	return rules, nil
}
