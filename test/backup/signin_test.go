package backup_test

import (
	"encoding/json"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/signin"
	"vouch/internal/signin/scim"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

func TestARestoreBringsBackNoSCIMTokenThatWasReplaced(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	bed.RunAdmin("signin", "scim").OK()
	take(bed, archive)
	token := strings.TrimSpace(bed.RunAdmin("signin", "scim").OK())
	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	admin, err := cluster.OpenAdmin(bed.Admin)
	require.NoError(t, err)
	defer admin.Close()
	settings, err := admin.Meta.SignIn(t.Context())
	require.NoError(t, err)
	require.Equal(t, scim.TokenSum(token), settings.ScimTokenSum)
}

func TestNothingThatARemovedAdministratorHeldWorksBeforeOrAfterARestore(t *testing.T) {
	t.Parallel()
	bed, archive, eve := testbed.Start(t, 0), t.TempDir(), filepath.Join(t.TempDir(), "eve")
	open := func() *cluster.Admin {
		admin, err := cluster.OpenAdmin(bed.Admin)
		require.NoError(t, err)
		t.Cleanup(func() { admin.Close() })
		return admin
	}
	logged := &wire.SignIn{Provider: &wire.Provider{Issuer: "http://127.0.0.1:1", ClientId: "vouch"}, SealKey: make([]byte, 32)}
	spread := [][]byte{logged.SealKey}
	requireNewKey := func() *wire.SignIn {
		settings, err := open().Meta.SignIn(t.Context())
		require.NoError(t, err)
		require.NotContains(t, spread, settings.SealKey)
		spread = append(spread, settings.SealKey)
		return settings
	}
	require.NoError(t, open().ChangeSignIn(t.Context(), &wire.SignInChange{SetProvider: logged}))
	bed.RunAdmin("add-admin", "eve", eve).OK()
	bed.RunAdmin("group", "add", "farm").OK()
	testbed.Run(t, "admin", "--admin", eve, "token", "add", "--group", "farm", "--valid", "90d").OK()
	testbed.Run(t, "admin", "--admin", eve, "signin", "scim").OK()
	requireNewKey()
	take(bed, archive)
	require.Contains(t, bed.RunAdmin("remove-admin", "eve").Stderr, "signin scim")
	requireNewKey()

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	require.False(t, requireNewKey().HasSCIMToken())
	require.Contains(t, bed.RunAdmin("token", "list").OK(), "revoked")
}

func TestStatusHandsBackWhatARollbackForgotThoughNoDeviceConnects(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	bed.Shutdown("dev1")
	rollBack := snapshotServers(t, bed, true)
	bed.RunAdmin("member", "remove", "shared", "dev1").OK()
	rollBack()
	require.Eventually(t, func() bool {
		return strings.Contains(bed.RunAdmin("cluster", "status").Stderr, "rolled back")
	}, testbed.Patience, 100*time.Millisecond)
	require.NotContains(t, bed.RunAdmin("member", "list", "shared").OK(), "dev1")
}

func TestDecisionsCountAsKeptOnlyBesideTheNewestBackup(t *testing.T) {
	t.Parallel()
	bed, trial, archive := testbed.Start(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "backups")
	take(bed, trial)
	take(bed, archive)
	require.NoError(t, os.Rename(archive, archive+".elsewhere"))
	require.Contains(t, bed.RunAdmin("device", "revoke", "dev1").Stderr, "not yet beside the backups")
}

func TestTheFirstChangeAfterARollbackStandsAndARemovedAdministratorDoesNot(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	bed.Shutdown("dev1")
	bed.RunAdmin("add-admin", "eve", filepath.Join(t.TempDir(), "eve")).OK()
	rollBack := snapshotServers(t, bed, true)
	bed.RunAdmin("member", "remove", "shared", "dev1").OK()
	bed.RunAdmin("remove-admin", "eve").OK()
	rollBack()
	bed.RunAdmin("member", "add", "shared", "dev1").OK()
	require.Contains(t, bed.RunAdmin("member", "list", "shared").OK(), "dev1")
	require.Contains(t, bed.RunAdmin("list-admins").OK(), "removed by")
}

func TestTheProviderCanEndOnlyItsOwnDeactivationAfterARestore(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 0), t.TempDir()
	token := strings.TrimSpace(bed.RunAdmin("signin", "scim").OK())
	type resource struct {
		ID     string
		Active bool
	}
	send := func(method, path, body string) (user resource) {
		admin, err := cluster.OpenAdmin(bed.Admin)
		require.NoError(t, err)
		defer admin.Close()
		request, answer := httptest.NewRequestWithContext(t.Context(), method, "/scim/v2/Users"+path, strings.NewReader(body)), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+token)
		scim.New(admin, signin.NewGate(admin)).ServeHTTP(answer, request)
		require.Less(t, answer.Code, 300, answer.Body.String())
		require.NoError(t, json.Unmarshal(answer.Body.Bytes(), &user))
		return user
	}
	add := func(name string) string {
		return send("POST", "", `{"schemas": ["urn:ietf:params:scim:schemas:core:2.0:User"], "active": true, "userName": "`+name+`"}`).ID
	}
	isActiveAfter := func(id, change string) bool {
		return send("PATCH", "/"+id, `{"schemas": ["urn:ietf:params:scim:api:messages:2.0:PatchOp"], "Operations": [{"op": "replace", "value": {`+change+`}}]}`).Active
	}
	ana, ben, cleo, dan := add("ana"), add("ben"), add("cleo"), add("dan")
	require.False(t, isActiveAfter(cleo, `"active": false`) || isActiveAfter(dan, `"active": false`))
	take(bed, archive)
	require.True(t, isActiveAfter(cleo, `"active": true`) && isActiveAfter(dan, `"active": true`))
	require.False(t, isActiveAfter(ana, `"active": false`))
	bed.RunAdmin("user", "disable", "ben", "cleo").OK()

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	require.False(t, isActiveAfter(ana, `"displayName": "Ana"`))
	require.True(t, isActiveAfter(ana, `"active": true`))
	require.True(t, isActiveAfter(dan, `"active": true`), "a restore grants nothing, so his activation is lost")
	for _, user := range []string{ben, cleo} {
		require.False(t, isActiveAfter(user, `"active": true`))
		require.False(t, isActiveAfter(user, `"active": false`))
		require.True(t, isActiveAfter(user, `"active": true`))
	}
}
