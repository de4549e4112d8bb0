package control

import (
	"cmp"
	"fmt"
	"slices"

	"vouch/internal/access"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// maxLinks bounds one person's, or those of a device that is nobody's.
const maxLinks = 1000

var errNoLink = rpc.Errorf(rpc.NotFound, "there is no such link")

func ownedKey(owner string) kv.Key { return kv.Table(ownedLinkTag).Name(owner) }

func loadLink(r kv.Reader, secret string) *wire.Link {
	return kv.Load[wire.Link](r, named(linkTag, secret))
}

// personOf returns the user that an owner is or belongs to, or else the owner.
func personOf(r kv.Reader, owner string) string {
	if id := loadDevice(r, owner).GetUserId(); id != 0 {
		return granteeOf(wire.Party_USER, id)
	}
	return owner
}

// linkFor is loadLink, but keeps other people's links from a device.
func linkFor(r kv.Reader, secret, device string) *wire.Link {
	if link := loadLink(r, secret); device == "" || personOf(r, link.GetOwner()) == personOf(r, device) {
		return link
	}
	return nil
}

func ownedLinks(r kv.Reader, owners ...string) (links []*wire.Link) {
	for _, owner := range owners {
		for _, secret := range namesUnder(r, ownedKey(owner)) {
			links = append(links, loadLink(r, secret))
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

// folderOf returns a link's folder, or nil if its owner cannot read that now.
func folderOf(r kv.Reader, link *wire.Link, nowNs int64) *wire.Folder {
	var grants []*wire.Grant
	for _, who := range granteesOf(r, link.Owner) {
		if grant := loadGrant(r, who, link.Folder); grant != nil {
			grants = append(grants, grant)
		}
	}
	if grants = access.Decide(cmp.Or(loadDevice(r, link.Owner), &wire.Device{}), loadParty(r, personOf(r, link.Owner)), grants, nowNs); len(grants) == 0 {
		return nil
	}
	return grants[0].Folder
}

// Links lists those that a request is about.
func Links(r kv.Reader, request *wire.LinkRequest, nowNs int64) (_ *wire.Links, err error) {
	defer kv.Catch(&err)
	reply, state := &wire.Links{Address: loadWebAddress(r).Url}, loadState(r)
	switch secret := cmp.Or(request.Open, request.Add.GetSecret()); {
	case secret != "":
		reply.All = []*wire.Link{linkFor(r, secret, request.Device)}
	case request.Remove != "", request.HandOver:
	case request.Device != "":
		reply.All = personsLinks(r, request.Device)
	default:
		reply.All, reply.NextPage = list(r, &wire.ListRequest{Page: request.Page}, kv.Table(linkTag), ascending, kv.Decode[wire.Link])
	}
	reply.All = slices.DeleteFunc(reply.All, func(link *wire.Link) bool { return link == nil || hasEnded(link, state, nowNs) })
	for _, link := range reply.All {
		link.User = loadParty(r, personOf(r, link.Owner)).GetName()
		if folder := folderOf(r, link, nowNs); folder != nil {
			link.Works, link.FolderName = true, folder.Name
		}
	}
	if request.Open != "" && !slices.ContainsFunc(reply.All, (*wire.Link).GetWorks) {
		return nil, errNoLink
	}
	slices.SortStableFunc(reply.All, func(a, b *wire.Link) int { return cmp.Compare(a.AddedNs, b.AddedNs) })
	return reply, nil
}

func (m *machine) changeLinks(request *wire.LinkRequest) (err error) {
	done, action := kv.Table(replyTag).Raw(request.Id), ""
	switch {
	case len(request.Id) != wire.IDSize:
		return rpc.Errorf(rpc.Invalid, "a change needs an id of %d bytes", wire.IDSize)
	case kv.Get(m.tx, done) != nil:
	case request.Add != nil:
		action, err = m.addLink(request.Add, request.Device)
	case request.Remove != "":
		action, err = m.removeLink(request.Remove, request.Device)
	default:
		m.handOverLinks(request.Device)
	}
	if action != "" {
		m.tx.Set(done, []byte{byte(m.command.Format)})
		m.record(wire.Author(loadParty(m.tx, personOf(m.tx, request.Device)).GetName(), cmp.Or(request.Device, m.command.Actor)), []string{action}, nil)
	}
	return err
}

func (m *machine) addLink(added *wire.Link, device string) (action string, _ error) {
	link := &wire.Link{
		Secret: added.Secret, Folder: added.Folder, Path: added.Path, File: added.File, ValidNs: added.ValidNs, PasswordSum: added.PasswordSum,
		Owner: device, AddedNs: m.command.TimeNs, Restored: m.state.Restored,
	}
	folder, others := folderOf(m.tx, link, link.AddedNs), personsLinks(m.tx, device)
	ended := slices.DeleteFunc(slices.Clone(others), func(other *wire.Link) bool { return !hasEnded(other, m.state, link.AddedNs) })
	switch {
	case folder == nil:
		return "", rpc.Errorf(rpc.Invalid, "this device is not a member of that folder")
	case frozen(m.tx, device):
		return "", rpc.Errorf(rpc.Invalid, "an administrator has frozen this device")
	case loadWebAddress(m.tx).Url == "":
		return "", rpc.Errorf(rpc.Invalid, "the cluster has no web front to serve links: ask an administrator to run `vouch admin web --url ADDRESS`")
	case loadLink(m.tx, link.Secret) != nil:
		return "", rpc.Errorf(rpc.Exists, "that link exists already")
	case len(others)-len(ended) >= maxLinks:
		return "", rpc.Errorf(rpc.Invalid, "you have the limit of %d links: remove some", maxLinks)
	}
	m.dropLinks(ended...)
	link.FolderName = folder.Name
	m.saveLink(link)
	return fmt.Sprintf("add %s to %q in %q", link.Name(), link.Path, link.FolderName), nil
}

func (m *machine) removeLink(secret, device string) (action string, _ error) {
	link := linkFor(m.tx, secret, device)
	if link == nil {
		return "", rpc.Errorf(rpc.NotFound, "you have no such link")
	}
	m.dropLinks(link)
	return fmt.Sprintf("remove %s to %q in %q", link.Name(), link.Path, link.FolderName), nil
}

func (m *machine) saveLink(link *wire.Link) {
	kv.Save(m.tx, named(linkTag, link.Secret), link)
	m.tx.Set(ownedKey(link.Owner).Raw([]byte(link.Secret)), []byte{1})
}

func (m *machine) dropLinks(links ...*wire.Link) {
	for _, link := range links {
		m.tx.Delete(named(linkTag, link.Secret))
		m.tx.Delete(ownedKey(link.Owner).Raw([]byte(link.Secret)))
	}
}

// endLinks is for a device that is revoked or forgotten, and a user who is disabled.
func (m *machine) endLinks(owner string) { m.dropLinks(ownedLinks(m.tx, owner)...) }

// handOverLinks has a browser's links outlast its login.
func (m *machine) handOverLinks(device string) {
	if !loadDevice(m.tx, device).IsBrowser() {
		return
	}
	for _, link := range ownedLinks(m.tx, device) {
		m.dropLinks(link)
		link.Owner = personOf(m.tx, device)
		m.saveLink(link)
	}
}
