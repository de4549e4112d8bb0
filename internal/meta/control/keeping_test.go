package control

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestATrialBackupDoesNotStandInForTheTimers(t *testing.T) {
	tx := kv.NewMemory()
	as := func(actor string) *machine {
		return &machine{tx: tx, command: &wire.ControlCommand{Format: formats.Control, Actor: actor, TimeNs: 1}}
	}
	keep := func(actor, dir string, backupNs int64) {
		as(actor).keep(&wire.Keeping{Directories: [][]byte{[]byte(dir)}, BackupNs: backupNs, Through: lastLogged(tx)})
	}
	keep("timer", "/monday", 1)
	keep("timer", "/tuesday", 2)
	keep("ana", "/trial", 3)
	as("ana").log(&wire.Decision{})
	keep("ana", "/trial", 3)
	require.NotNil(t, firstUnkept(tx))
	keep("timer", "/tuesday", 2)
	require.Nil(t, firstUnkept(tx), "a disk that was swapped out is not waited for")

	as("ana").keep(&wire.Keeping{Cleared: true})
	as("ana").log(&wire.Decision{})
	keep("timer", "/monday", 4)
	require.Nil(t, firstUnkept(tx))
}

func TestAnAdministratorsTrialBackupDoesNotStandInForTheirOwnTimers(t *testing.T) {
	tx := kv.NewMemory()
	m := &machine{tx: tx, command: &wire.ControlCommand{Format: formats.Control, Actor: "ana", TimeNs: 1}}
	keep := func(dir string, backupNs int64) {
		m.keep(&wire.Keeping{Directories: [][]byte{[]byte(dir)}, BackupNs: backupNs, Through: lastLogged(tx)})
	}
	keep("/nightly", 1)
	keep("/trial", 2)
	m.log(&wire.Decision{})
	require.NotNil(t, firstUnkept(tx))
	keep("/trial", 2)
	var fault error
	if firstUnkept(tx) == nil {
		fault = errors.New("the alarm has ended")
	}
	known.Fails(t, "has ended", fault)
}
