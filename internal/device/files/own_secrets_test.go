package files_test

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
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
	for text, stays := range map[string]bool{token: true, "no token": false} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.write(".vouchignore", "*.local\n")
			a.write("old.sh", "old")
			settle(a, b)
			a.mkdir("kit.local")
			for _, name := range []string{"farm.local", "old.local", "kit.local/farm.sh"} {
				a.write(name, text)
			}
			a.open("farm.local", os.O_WRONLY|os.O_APPEND).write(strings.Repeat("\n", 10_000)).close()
			a.open("farm.local", os.O_WRONLY|os.O_APPEND).write("\n").close()
			time.Sleep(time.Minute)
			require.Zero(t, a.Status().Held)
			a.stop()
			a.start()
			a.connect()
			a.rename("farm.local", "farm.sh")
			a.rename("old.local", "old.sh")
			a.rename("kit.local", "kit")
			time.Sleep(time.Minute)
			require.NoError(t, a.Audit())
			for _, name := range []string{"farm.sh", "old.sh"} {
				require.Equal(t, !stays, strings.Contains(b.tree()[name], text), name)
				if stays {
					require.NoError(t, a.Accept("shared/"+name))
				}
			}
			require.False(t, stays && b.tree()["kit/farm.sh"] == text)
			settle(a, b)
			require.Equal(t, []string{text, "synced"}, []string{b.read("old.sh"), a.state("old.sh")})
		})
	}
}

func TestATokenStaysWhereverItIsInAText(t *testing.T) {
	token, key, _ := ownSecrets(t)
	second, _, _ := ownSecrets(t)
	lines := func(size int) string { return strings.Repeat("a line of a log\n", size/16) }
	var archive bytes.Buffer
	packer := tar.NewWriter(&archive)
	require.NoError(t, packer.AddFS(fstest.MapFS{"identity.pem": {Data: []byte(key)}}))
	require.NoError(t, packer.Close())
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		add := func(name, text string) { a.open(name, os.O_WRONLY|os.O_APPEND).write(text).close() }
		want := tree{"long": lines(megabyte), "halves": lines(8192) + token[:20], "accepted": token + "\n"}
		for name, text := range want {
			a.write(name, text)
		}
		require.NoError(t, a.Accept("shared/accepted"))
		settle(a, b)
		add("long", token)
		time.Sleep(time.Second)
		add("long", lines(8192))
		add("halves", token[20:])
		add("accepted", second)
		for _, before := range []int{5000, 124<<10 - 32, 128<<10 - 32, 3 * megabyte} {
			a.write(fmt.Sprint("token", before), lines(before)+token+"\n"+lines(200_000))
			a.write(fmt.Sprint("key", before), lines(before)+key+lines(200_000))
		}
		a.write("huge", lines(20*megabyte)+token)
		a.write("admin.tar", archive.String())
		time.Sleep(time.Minute)
		require.Equal(t, brief(want), brief(b.tree()))
	})
}

func TestATokenThatIsCompressedStays(t *testing.T) {
	token, _, _ := ownSecrets(t)
	var archive bytes.Buffer
	packer := gzip.NewWriter(&archive)
	_, err := packer.Write([]byte(strings.Repeat("export VOUCH_TOKEN="+token+"\n", 20)))
	require.NoError(t, errors.Join(err, packer.Close()))
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("farm.sh.gz", archive.String())
		time.Sleep(time.Minute)
		var fault error
		if b.tree()["farm.sh.gz"] == archive.String() {
			fault = errors.New("a colleague has the token")
		}
		known.Fails(t, "has the token", fault)
	})
}
