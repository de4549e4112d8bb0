package control

import (
	"cmp"
	"crypto/subtle"
	"fmt"
	"slices"
	"time"

	"vouch/internal/access"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/weblink"
	"vouch/internal/wire"
)

// maxLinks bounds one person's, or those of a device that is nobody's.
const maxLinks = 1000

func ownedKey(owner string) kv.Key        { return kv.Table(ownedLinkTag).Name(owner) }
func folderLinksKey(folder uint64) kv.Key { return kv.Table(folderLinkTag).Number(folder) }

func loadLink(r kv.Reader, name string) *wire.Link {
	return kv.Load[wire.Link](r, named(linkTag, name))
}

// personOf returns the user that an owner is or belongs to, or else the owner.
func personOf(r kv.Reader, owner string) string {
	if id := loadDevice(r, owner).GetUserId(); id != 0 {
		return granteeOf(wire.Party_USER, id)
	}
	return owner
}

func ownedLinks(r kv.Reader, owners ...string) (links []*wire.Link) {
	for _, owner := range owners {
		for _, name := range namesUnder(r, ownedKey(owner)) {
			links = append(links, loadLink(r, name))
		}
	}
	return links
}

func personsLinks(r kv.Reader, device string) []*wire.Link {
	person := personOf(r, device)
	return ownedLinks(r, slices.Compact(append(devicesOf(r, person), person))...)
}

// hasEnded is also true of every link from before a restore, since the servers cannot know which of them were taken back.
func hasEnded(link *wire.Link, state *wire.ControlState, nowNs int64) bool {
	return link.Restored != state.Restored || link.ValidNs != 0 && nowNs-link.AddedNs >= link.ValidNs
}

// grantOf returns the widest that an owner has in a folder now, or nil.
func grantOf(r kv.Reader, owner string, folder uint64, nowNs int64) *wire.Grant {
	var grants []*wire.Grant
	for _, who := range granteesOf(r, owner) {
		if grant := loadGrant(r, who, folder); grant != nil {
			grants = append(grants, grant)
		}
	}
	return cmp.Or(access.Decide(cmp.Or(loadDevice(r, owner), &wire.Device{}), loadParty(r, personOf(r, owner)), grants, nowNs)...)
}

// Links lists those that a request is about.
func Links(r kv.Reader, request *wire.LinkRequest, nowNs int64) (_ *wire.Links, err error) {
	defer kv.Catch(&err)
	reply, state := &wire.Links{Address: loadWebAddress(r).Url}, loadState(r)
	switch secret := cmp.Or(request.Open, request.Add.GetSecret()); {
	case secret != "":
		if link := loadLink(r, weblink.NameOf(secret)); subtle.ConstantTimeCompare([]byte(link.GetSecret()), []byte(secret)) == 1 {
			reply.All = []*wire.Link{link}
		}
	case request.Remove != "":
	case request.Device != "":
		reply.All = personsLinks(r, request.Device)
	default: // An administrator who leaves must not take everyone's links along.
		reply.All, reply.NextPage = list(r, &wire.ListRequest{Page: request.Page}, kv.Table(linkTag), ascending, kv.Decode[wire.Link])
		for _, link := range reply.All {
			link.Secret = ""
		}
	}
	reply.All = slices.DeleteFunc(reply.All, func(link *wire.Link) bool { return hasEnded(link, state, nowNs) })
	for _, link := range reply.All {
		link.User = loadParty(r, personOf(r, link.Owner)).GetName()
		if grant := grantOf(r, link.Owner, link.Folder, nowNs); weblink.MayShare(loadSharing(r, link.Folder), grant.GetPermission()) {
			link.Works, link.FolderName = !mayHaveBeenEnded(r, link.AddedNs, nowNs), grant.Folder.Name
		}
	}
	if request.Open != "" && !slices.ContainsFunc(reply.All, (*wire.Link).GetWorks) {
		return nil, rpc.Errorf(rpc.NotFound, "there is no such link")
	}
	slices.SortStableFunc(reply.All, func(a, b *wire.Link) int { return cmp.Compare(a.AddedNs, b.AddedNs) })
	return reply, nil
}

func (e *edit) addLink(added *wire.Link, device string) error {
	now, name, policy := e.command.TimeNs, weblink.NameOf(added.Secret), loadSharing(e.tx, added.Folder)
	grant, others := grantOf(e.tx, device, added.Folder, now), personsLinks(e.tx, device)
	ended := slices.DeleteFunc(slices.Clone(others), func(other *wire.Link) bool { return !hasEnded(other, e.state, now) })
	switch refusal := weblink.Check(policy, grant.GetPermission(), added); {
	case grant == nil:
		return rpc.Errorf(rpc.Invalid, "this device is not a member of that folder")
	case refusal != nil:
		return invalid(refusal)
	case frozen(e.tx, device):
		return rpc.Errorf(rpc.Invalid, "an administrator has frozen this device")
	case loadWebAddress(e.tx).Url == "":
		return rpc.Errorf(rpc.Invalid, "the cluster has no web front to serve links: ask an administrator to run `vouch admin web --url ADDRESS`")
	case loadLink(e.tx, name) != nil:
		return rpc.Errorf(rpc.Exists, "that link exists already")
	case len(others)-len(ended) >= maxLinks:
		return rpc.Errorf(rpc.Invalid, "you have the limit of %d links: remove some", maxLinks)
	}
	link := &wire.Link{
		Secret: added.Secret, Folder: added.Folder, Path: added.Path, File: added.File, Revision: added.Revision, PasswordSum: added.PasswordSum,
		ValidNs: int64(weblink.Allowed(policy, time.Duration(added.ValidNs))), Name: name, Owner: device, AddedNs: now, Restored: e.state.Restored, FolderName: grant.Folder.Name,
	}
	e.dropLinks(ended...)
	e.saveLink(link)
	e.actions = append(e.actions, "add "+describeLink(link)+", until "+cmp.Or(weblink.Expiry(link), "it is removed"))
	return nil
}

func describeLink(link *wire.Link) string {
	if len(link.Revision) > 0 {
		return fmt.Sprintf("%s to revision %x of %q in %q", link.Name, link.Revision, link.Path, link.FolderName)
	}
	return fmt.Sprintf("%s to %q in %q", link.Name, link.Path, link.FolderName)
}

// removeLink keeps a device from other people's.
func (e *edit) removeLink(name, device string) error {
	link := loadLink(e.tx, name)
	if link == nil || device != "" && personOf(e.tx, link.Owner) != personOf(e.tx, device) {
		return rpc.Errorf(rpc.NotFound, "you have no such link")
	}
	e.dropLinks(link)
	e.actions = append(e.actions, "remove "+describeLink(link))
	return nil
}

func indexKeys(link *wire.Link) []kv.Key {
	return []kv.Key{ownedKey(link.Owner).Raw([]byte(link.Name)), folderLinksKey(link.Folder).Name(link.Owner).Raw([]byte(link.Name))}
}

func (m *machine) saveLink(link *wire.Link) {
	kv.Save(m.tx, named(linkTag, link.Name), link)
	for _, key := range indexKeys(link) {
		m.tx.Set(key, []byte{1})
	}
}

func (m *machine) dropLinks(links ...*wire.Link) {
	for _, link := range links {
		for _, key := range append(indexKeys(link), named(linkTag, link.Name)) {
			m.tx.Delete(key)
		}
	}
}

// end drops links, and tells the audit log of those that still worked.
func (e *edit) end(links []*wire.Link) {
	var names []string
	for _, link := range links {
		if e.dropLinks(link); !hasEnded(link, e.state, e.command.TimeNs) {
			names = append(names, link.Name)
		}
	}
	if len(names) > 0 {
		e.actions = append(e.actions, "end "+sample(names))
	}
}

// endLinks is for a device that is revoked or forgotten, and a user who is disabled.
func (e *edit) endLinks(owner string) { e.end(ownedLinks(e.tx, owner)) }
