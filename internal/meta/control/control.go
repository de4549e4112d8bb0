// Package control is the control group's state machine: servers, folders,
// devices and who may use what. It is deterministic, and off the commit path.
//
// Its keys, with their values:
//
//	S                   ControlState
//	M                   ClusterMap
//	f name              a folder's id
//	F id                a folder's name
//	d name              Device
//	X id                a Folder that is deleted
//	U grantee           Party
//	v who               a party's grantee, by its name in lower case
//	N whole 0 part      a user's device, or a group's user or node
//	n part 0 whole      the same
//	g grantee 0 folder  Grant
//	m folder grantee    a member's permission
//	e time grantee 0 id a grant that ends then
//	T name              FarmToken
//	Y token 0 device    when it enrolled that node; with no token, a login
//	A                   WebAddress
//	q folder            Sharing
//	l name              Link
//	b owner 0 name      a device's or a user's link
//	p id owner 0 name   the same, by its folder's id
//	I                   SignIn
//	y id                a user's Account
//	W expiry proof      the id of the change that used it
//	E hash id           a party's grantee, by its external id
//	C version           Regrants
//	c version           the devices whose access that version changed
//	x id                the ChangeReply, for a retry; a note's is empty
//	a version           AuditEntry
//	i number            Incident
//	j device 0 ordinal  the number of one of the device's incidents
//	k device 0 id       an incident that is already recorded
//	h device            DeviceHealth
//	w device            MassChange
//	z device            a device that is frozen
//	H device            HeldFiles
//	L device            the same with only its first file, for questions about all devices
//	V device 0 key      Wipe
//	s device            Sighting
//	t matter            the last decision on it, as a Restriction
//	r folder n matter   a Restriction that its members keep
//	u matter            what was allowed before a device handed anything back
//	o number            Decision
//	O                   Sites
//	P device            the site that it is assigned to
//	Q site 0 device     the same, by site
//	K                   Keeping
//	B                   Rollback
//	R reign             see package history
package control

import (
	"fmt"
	"strings"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func readable(format uint32) bool { return format >= 1 && format <= formats.Control }

const (
	stateTag          = 'S'
	mapTag            = 'M'
	folderTag         = 'f'
	folderNameTag     = 'F'
	deviceTag         = 'd'
	deletedTag        = 'X'
	partyTag          = 'U'
	partyNameTag      = 'v'
	partTag           = 'N'
	wholeTag          = 'n'
	endTag            = 'e'
	farmTokenTag      = 'T'
	nodeTag           = 'Y'
	webAddressTag     = 'A'
	sharingTag        = 'q'
	linkTag           = 'l'
	ownedLinkTag      = 'b'
	folderLinkTag     = 'p'
	signInTag         = 'I'
	accountTag        = 'y'
	subjectTag        = 'J'
	proofTag          = 'W'
	externalTag       = 'E'
	regrantsTag       = 'C'
	grantTag          = 'g'
	memberTag         = 'm'
	changedTag        = 'c'
	replyTag          = 'x'
	auditTag          = 'a'
	incidentTag       = 'i'
	deviceIncidentTag = 'j'
	seenIncidentTag   = 'k'
	healthTag         = 'h'
	massChangeTag     = 'w'
	frozenTag         = 'z'
	heldTag           = 'H'
	heldSummaryTag    = 'L'
	wipeTag           = 'V'
	sightingTag       = 's'
	decisionTag       = 't'
	restrictionTag    = 'r'
	rollbackTag       = 'B'
	loggedTag         = 'o'
	sitesTag          = 'O'
	assignedTag       = 'P'
	siteDeviceTag     = 'Q'
	keepingTag        = 'K'
)

// watchedVersions is how far behind a watcher can be and still get a list.
const watchedVersions = 16384

func named(tag byte, name string) kv.Key { return kv.Table(tag).Raw([]byte(name)) }

func number(n uint64) []byte { return kv.Key(nil).Number(n) }

// Result is what one command did.
type Result struct {
	Refusal  error // If set, nothing changed.
	Reply    *wire.ChangeReply
	Map      *wire.ClusterMap // Set if it changed.
	Enrolled string           // The name that a farm token's node was given.
}

// Apply runs one command. It fails only if the state cannot be read.
func Apply(tx kv.Tx, command *wire.ControlCommand) (_ *Result, err error) {
	defer kv.Catch(&err)
	if !readable(command.Format) {
		return nil, fmt.Errorf("a control command has format %d, and this build reads formats 1 to %d", command.Format, formats.Control)
	}
	m := &machine{Result: &Result{}, tx: tx, command: command, state: loadState(tx)}
	restored := m.state.Restored
	if m.state.Format < formats.PublicSubjects && command.Format >= formats.PublicSubjects {
		m.carryAccounts(loadSignIn(tx).Provider)
	}
	switch m.Refusal = m.checkCaller(); {
	case m.Refusal != nil:
	case command.Trust != nil:
		m.Refusal = m.changeTrust(command.Trust)
	case command.Found != nil:
		m.found(command.Found)
	case command.Change != nil:
		m.Refusal = m.change(command.Change)
	case command.Access != nil:
		m.Refusal = m.changeAccess(command.Access)
	case command.SignIn != nil:
		m.Refusal = m.changeSignIn(command.SignIn)
	case command.Web != nil && command.Format >= formats.Web:
		m.Refusal = m.changeWeb(command.Web)
	case command.Lapse != nil:
		m.lapse(command.Lapse)
	case command.Reimpose != nil:
		m.reimpose(command.Reimpose)
	case command.Rollback != nil:
		m.raiseRollback(command.Rollback)
	case command.Order != nil:
		m.log(&wire.Decision{Order: command.Order})
	case command.Kept != nil:
		m.keep(command.Kept)
	case command.Replicate:
		m.replicate()
	case command.Recovery != nil:
		m.markRecovery(command.Recovery)
	case command.Certify != nil:
		m.Refusal = m.certify(command.Certify)
	case command.Incidents != nil:
		m.recordIncidents(command.Incidents.Incidents)
	case command.MassChanges != nil:
		m.recordMassChanges(command.MassChanges.Devices)
	case command.Sightings != nil:
		m.recordSightings(command.Sightings.Sightings)
	case command.Held != nil:
		m.recordHeld(command.Held)
	case command.Accept != nil:
		m.Refusal = m.accept(command.Accept)
	case command.Sites != nil:
		m.Refusal = m.changeSites(command.Sites)
	case command.Wipes != nil:
		m.Refusal = m.orderWipes(command.Wipes.All)
	case command.Wiped != nil:
		m.recordWipe(command.Wiped)
	case command.Note != nil:
		m.note(command.Note)
	}
	if m.Refusal != nil {
		return &Result{Refusal: m.Refusal}, nil
	}
	if m.state.Restored != restored && (command.Recovery != nil || command.Reimpose != nil) {
		m.endLostTokens()
	}
	if m.state.Format < formats.WholeLog && command.Format >= formats.WholeLog {
		m.logEarlier()
	}
	m.state.Format = max(m.state.Format, command.Format)
	kv.Save(tx, kv.Table(stateTag), m.state)
	return m.Result, nil
}

// Try returns what Apply would refuse, and changes nothing.
func Try(r kv.Reader, command *wire.ControlCommand) error {
	result, err := Apply(unwritten{r}, command)
	if err != nil {
		return err
	}
	return result.Refusal
}

// unwritten serves for a change, which decides everything before it writes.
type unwritten struct{ kv.Reader }

func (unwritten) Set(_, _ []byte) {}
func (unwritten) Delete([]byte)   {}

type machine struct {
	*Result
	tx      kv.Tx
	command *wire.ControlCommand
	state   *wire.ControlState
	logged  uint64 // The number of the last decision, once the command has logged one.
}

func loadState(r kv.Reader) *wire.ControlState {
	state := kv.Load[wire.ControlState](r, kv.Table(stateTag))
	if state == nil {
		return &wire.ControlState{Format: 1, Totals: &wire.Totals{}}
	}
	if !readable(state.Format) {
		kv.Fail("the control group is stored in format %d, and this build reads formats 1 to %d", state.Format, formats.Control)
	}
	return state
}

func loadMap(r kv.Reader) *wire.ClusterMap { return kv.Load[wire.ClusterMap](r, kv.Table(mapTag)) }

func loadDevice(r kv.Reader, name string) *wire.Device {
	return kv.Load[wire.Device](r, named(deviceTag, name))
}

// Map returns the cluster map, or nil before the cluster is founded.
func Map(r kv.Reader) (_ *wire.ClusterMap, err error) {
	defer kv.Catch(&err)
	return loadMap(r), nil
}

// Unused reports a cluster that has never had a folder.
func Unused(r kv.Reader) (_ bool, err error) {
	defer kv.Catch(&err)
	return loadState(r).Totals.Folders == 0, nil
}

func (m *machine) found(founding *wire.ClusterMap) {
	if loadMap(m.tx) == nil {
		m.Map = founding
		kv.Save(m.tx, kv.Table(mapTag), founding)
		m.record(m.command.Actor, []string{"found the cluster"}, nil)
	}
}

// record begins a new version, for the audit log and for watchers.
func (m *machine) record(actor string, actions, changedDevices []string) {
	m.state.Version++
	version := m.state.Version
	entry := &wire.AuditEntry{Version: version, TimeNs: m.command.TimeNs, Actor: actor, Actions: actions}
	kv.Save(m.tx, kv.Table(auditTag).Number(version), entry)
	if len(changedDevices) != 0 {
		m.tx.Set(kv.Table(changedTag).Number(version), []byte(strings.Join(changedDevices, "\x00")))
	}
	if version > watchedVersions {
		m.tx.Delete(kv.Table(changedTag).Number(version - watchedVersions))
		m.tx.Delete(regrantsKey(version - watchedVersions))
	}
}

func invalid(err error) error { return rpc.Errorf(rpc.Invalid, "%v", err) }
