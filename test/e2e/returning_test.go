package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device"
	"vouch/internal/identity"
	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

func TestANameAloneDoesNotMakeANewAccountAUser(t *testing.T) {
	t.Parallel()
	s := startStudio(t)
	s.setProvider()
	s.requireRefusal(t.TempDir(), "boss@studio+impostor", "nothing but its name")
	s.startSCIM()
	s.scim(201, "POST", "/Users", aUser+`"userName": "ana", "externalId": "ana+real"}`)
	s.requireRefusal(t.TempDir(), "ana+impostor", "nothing but its name")
	s.requireLogin(t.TempDir(), "ana+real")
}

func TestAUserWhoHasOnlyANameIsNotTakenByANamesake(t *testing.T) {
	t.Parallel()
	s := startStudio(t)
	s.setProvider()
	s.RunAdmin("user", "add", "ana").OK()
	var fault error
	if _, code := s.login(t.TempDir(), "ana+impostor"); code == 0 {
		fault = errors.New("a namesake got in")
	}
	known.Fails(t, "a namesake got in", fault)
}

func TestAccountsOutlastANewClientID(t *testing.T) {
	t.Parallel()
	s := startStudio(t)
	s.setProvider()
	s.requireLogin(t.TempDir(), "ana")
	s.RunAdmin("signin", "remove").OK()
	s.setProvider("--client-id", "second")
	s.requireRefusal(t.TempDir(), "ana+impostor", "another account's")
	s.RunAdmin("user", "rename", "ana", "ana.b").OK()
	s.requireLogin(t.TempDir(), "ana")
	s.RunAdmin("user", "disable", "ana.b").OK()
	s.requireRefusal(t.TempDir(), "ana", "is disabled")
}

func TestALoginLiftsNoOrderAndTakesNoOtherDevicesPlace(t *testing.T) {
	t.Parallel()
	s, old, next := startStudio(t), t.TempDir(), t.TempDir()
	s.setProvider()
	s.requireLogin(old, "ana")
	name := device.FormerName(old + "/state")
	s.RunAdmin("member", "add", "shared", name).OK()
	s.RunAdmin("device", "freeze", name).OK()
	s.RunAdmin("device", "revoke", name).OK()
	obstacle := old + "/state/" + identity.PendingKeyFile
	require.NoError(t, os.MkdirAll(obstacle+"/full", 0o700))
	_, code := s.login(old, "ana")
	require.Equal(t, 1, code, "it fails once it has its token")
	require.NoError(t, os.RemoveAll(obstacle))
	s.requireLogin(old, "ana")
	require.Contains(t, s.RunAdmin("device", "list").OK(), "frozen")
	require.NotContains(t, s.RunAdmin("member", "list", "shared").OK(), name)

	s.RunAdmin("device", "revoke", name).OK()
	token := s.RunAdmin("device", "add", name, "--user", "ana", "--write", "shared").OK()
	s.requireRefusal(old, "ana", "another machine")
	testbed.Run(t, "enrol", strings.TrimSpace(token), "--state", next+"/state", "--mount", next+"/mount").OK()
	s.requireRefusal(old, "ana", "another machine")
	s.requireLogin(next, "ana")

	s.RunAdmin("device", "revoke", name).OK()
	s.requireRefusal(old, "ana", "another machine")
	s.RunAdmin("device", "revoke", name, "--wipe").OK()
	s.requireRefusal(old, "ana", "ordered wiped")
	s.requireRefusal(next, "ana", "ordered wiped")
}
