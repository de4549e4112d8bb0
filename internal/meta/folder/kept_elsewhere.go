package folder

import (
	"slices"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// WithoutKept returns a commit without the revisions that destroy only what version control has, or another folder.
// Their directories go with them. The rest of the commit is as much a change as if it had come alone.
func WithoutKept(r kv.Reader, commit *wire.FolderCommit) (_ *wire.FolderCommit, err error) {
	if !commit.VersionControl {
		return commit, nil
	}
	defer kv.Catch(&err)
	v := view{r, commit.Folder}
	return &wire.FolderCommit{Folder: commit.Folder, Revisions: slices.DeleteFunc(slices.Clone(commit.Revisions), func(revision *wire.Revision) bool {
		entry := v.entry(revision.Seq)
		return entry.VersionControl || isDirectory(entry.Revision)
	})}, nil
}
