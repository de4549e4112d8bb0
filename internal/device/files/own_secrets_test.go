package files_test

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/testbed/known"
)

func ownSecrets(t *testing.T) (token, key, authority string) {
	dir := t.TempDir()
	signer, err := identity.NewAuthority(time.Now())
	require.NoError(t, err)
	admin, err := signer.Issue(identity.Admin, "cy", time.Now())
	require.NoError(t, err)
	require.NoError(t, admin.Save(dir))
	require.NoError(t, signer.Save(dir))
	made, err := signer.NewToken("boss", []string{"127.0.0.1:1"}, time.Now())
	require.NoError(t, err)
	token, err = made.Encode()
	require.NoError(t, err)
	read := func(name string) string {
		text, err := os.ReadFile(filepath.Join(dir, name))
		require.NoError(t, err)
		return string(text)
	}
	return token, read(identity.CredentialsFile), read("authority.pem")
}

func TestVouchsOwnKeysAndTokensStayOnTheirDevice(t *testing.T) {
	token, key, authority := ownSecrets(t)
	_, certificates := pem.Decode([]byte(key))
	other, err := x509.MarshalPKCS8PrivateKey(identity.NewKey())
	require.NoError(t, err)
	for text, stays := range map[string]bool{
		token: true, key: true, authority: true, "boss " + token + "\n": true, "vouch-scim-" + strings.Repeat("A", 26): true,
		"vouch enrol vouch1-MIIC...": false,
		string(certificates):         false,
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: other})): false,
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.write("edited", "notes")
			a.write("replaced", "notes")
			settle(a, b)
			a.write("new", text)
			a.open("edited", os.O_WRONLY|os.O_APPEND).write("\n" + text).close()
			a.replace("replaced", text)
			time.Sleep(time.Minute)
			want := map[bool]tree{true: {"edited": "notes", "replaced": "notes"}, false: {"new": text, "edited": "notes\n" + text, "replaced": text}}
			require.Equal(t, want[stays], b.tree())
		})
	}
}

func TestAFileWithATokenSyncsOnceThatIsGoneOrAccepted(t *testing.T) {
	token, _, _ := ownSecrets(t)
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("cleaned", "notes "+token)
		a.write("farm.sh", token)
		time.Sleep(time.Minute)
		a.open("cleaned", os.O_WRONLY).write("notes none  ").close()
		require.NoError(t, a.Accept("shared/farm.sh"))
		a.write("farm.sh", token+" --disk 1TiB")
		require.Len(t, requireSame(a, b), 2)
		require.Zero(t, a.Status().Held)
	})
}

func TestATokenThatIsRenamedFromAnIgnoredNameStays(t *testing.T) {
	token, _, _ := ownSecrets(t)
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(".vouchignore", "*.local\n")
		settle(a, b)
		a.write("farm.local", token)
		time.Sleep(time.Minute)
		a.rename("farm.local", "farm.sh")
		time.Sleep(time.Minute)
		var fault error
		if b.tree()["farm.sh"] == token {
			fault = errors.New("a colleague has the token")
		}
		known.Fails(t, "has the token", fault)
	})
}
