package control

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/weblink"
	"vouch/internal/wire"
)

// A link exists only while its owner could make it. Whatever ends that ends the link, so giving the folder back brings none back.

func loadSharing(r kv.Reader, folder uint64) *wire.Sharing {
	return cmp.Or(kv.Load[wire.Sharing](r, kv.Table(sharingTag).Number(folder)), weblink.UsualSharing(folder))
}

// Sharing returns a folder's policy.
func Sharing(r kv.Reader, folder *wire.Folder) (_ *wire.Sharing, err error) {
	defer kv.Catch(&err)
	return loadSharing(r, folder.Id), nil
}

func eachLinkIn(r kv.Reader, folder uint64, visit func(owner, name string)) {
	for _, rest := range namesUnder(r, folderLinksKey(folder)) {
		owner, name, _ := strings.Cut(rest, "\x00")
		visit(owner, name)
	}
}

func (e *edit) setSharing(policy *wire.Sharing) error {
	name, last, action := kv.Get(e.tx, FolderNameKey(policy.Folder)), loadSharing(e.tx, policy.Folder), "decide"
	switch {
	case policy.DecidedNs != 0 && (name == nil || policy.DecidedNs <= last.DecidedNs):
		return nil
	case name == nil:
		return rpc.Errorf(rpc.NotFound, "there is no such folder")
	case policy.LongestNs < 0 || policy.Least < wire.Permission_NONE || policy.Least > wire.Permission_WRITE:
		return rpc.Errorf(rpc.Invalid, "that policy is malformed")
	case policy.DecidedNs != 0:
		action = "repeat the decision"
	default:
		policy = policy.CloneVT()
		policy.DecidedNs = max(last.DecidedNs+1, e.command.TimeNs)
	}
	kv.Save(e.tx, kv.Table(sharingTag).Number(policy.Folder), policy)
	e.log(&wire.Decision{Sharing: policy})
	e.actions = append(e.actions, fmt.Sprintf("%s that in %q %s", action, name, weblink.Describe(policy)))
	var ended []*wire.Link
	eachLinkIn(e.tx, policy.Folder, func(owner, name string) {
		link := loadLink(e.tx, name)
		link.ValidNs = int64(weblink.Allowed(policy, time.Duration(link.ValidNs)))
		if weblink.Check(policy, grantOf(e.tx, owner, policy.Folder, e.command.TimeNs).GetPermission(), link) != nil {
			ended = append(ended, link)
		} else {
			e.saveLink(link)
		}
	})
	e.end(ended)
	return nil
}

// endOrphanedLinks follows every edit, so that no way of losing a folder can leave them out.
func (e *edit) endOrphanedLinks() {
	var ended []*wire.Link
	for _, folder := range sortedKeys(e.narrowed) {
		mayShare := map[string]bool{}
		eachLinkIn(e.tx, folder, func(owner, name string) {
			if _, known := mayShare[owner]; !known {
				mayShare[owner] = weblink.MayShare(loadSharing(e.tx, folder), grantOf(e.tx, owner, folder, e.command.TimeNs).GetPermission())
			}
			if !mayShare[owner] {
				ended = append(ended, loadLink(e.tx, name))
			}
		})
	}
	e.end(ended)
}
