package samba_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sharehost/samba"
)

func TestAModuleIsForOneSamba(t *testing.T) {
	module := []byte("\x7fELF\nBuilt for Samba 4.17.12-Debian of package 2:4.17.12-u6\n\x00")
	require.NoError(t, samba.CheckModule(module, samba.Build{Version: "4.17.12-Debian", Package: "2:4.17.12-u6"}))
	require.NoError(t, samba.CheckModule(module, samba.Build{Version: "4.17.12-Debian"}))
	require.Error(t, samba.CheckModule(module, samba.Build{Version: "4.17.12-Debian", Package: "2:4.17.12-u7"}))
	require.Error(t, samba.CheckModule(module, samba.Build{Version: "4.22.1-Debian"}))
	require.Error(t, samba.CheckModule([]byte("\x7fELF"), samba.Build{Version: "4.17.12-Debian"}))
}

func TestOnlyPlainLoginsAndPasswordsReachSambasFiles(t *testing.T) {
	for _, name := range []string{"", "Root", "a:b", "a\n", "..", "a/b", "%u", "ana b", strings.Repeat("a", 33)} {
		_, err := samba.Login(name)
		require.Error(t, err, name)
	}
	for _, password := range []string{"", "two\nlines", "\xff", strings.Repeat("a", 257)} {
		_, err := samba.Hash(password)
		require.Error(t, err, password)
	}
}
