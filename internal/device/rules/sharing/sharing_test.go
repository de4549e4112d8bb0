package sharing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/timings"
)

func TestJudge(t *testing.T) {
	for name, c := range map[string]struct {
		Facts
		want Verdict
	}{
		"an ordinary file":                  {Facts{}, Share},
		"a rule matches":                    {Facts{Match: Current}, Ignore},
		"a rule outranks acceptance":        {Facts{Match: Current, Accepted: true}, Ignore},
		"its rule is gone":                  {Facts{OnceIgnored: true}, Unshared},
		"its rule has just gone":            {Facts{OnceIgnored: true, Match: Replaced}, Unshared},
		"once ignored, and rules are due":   {Facts{OnceIgnored: true, RulesUnread: true}, Unshared},
		"accepted":                          {Facts{OnceIgnored: true, Accepted: true}, Share},
		"accepted while rules are missing":  {Facts{Match: Missing, RulesUnread: true, Accepted: true}, Share},
		"made while its rule is missing":    {Facts{Match: Missing}, Unshared},
		"made just after its rule was gone": {Facts{Match: Replaced}, Postpone},
		"made before the rules were read":   {Facts{RulesUnread: true}, Postpone},
	} {
		require.Equal(t, c.want, Judge(c.Facts), name)
	}
}

func TestWhichRenamesFree(t *testing.T) {
	for rename, want := range map[Rename]bool{
		{From: "a.tmp", To: "a", Matched: true}:                               true,
		{From: "a.tmp", To: "a"}:                                              true,
		{From: "tmpx8f2", To: "a"}:                                            true,
		{From: "film.mov.part", To: "film.mov"}:                               true,
		{From: "main.o", To: "main", Matched: true}:                           true,
		{From: "out", To: "out", MovedOut: true}:                              true,
		{From: "site", To: "site", IsDir: true, MovedOut: true}:               true,
		{From: "shot.tmp", To: "shot", IsDir: true, Matched: true}:            true,
		{From: "_staging", To: "v12", IsDir: true, Matched: true}:             true,
		{From: "Xk29ab", To: "a", IsUnique: true}:                             true,
		{From: "a.tmp", To: "staging.yaml", Matched: true}:                    true,
		{From: "a.key", To: "a", Matched: true, SingledOut: true}:             true,
		{From: "a.key", To: "a.key", SingledOut: true, MovedOut: true}:        true,
		{From: "a.key", To: "a.key", Matched: true, SingledOut: true}:         false,
		{From: "staging.env", To: "staging.env", SingledOut: true}:            false,
		{From: ".env.staging", To: ".env.staging.off", Matched: true}:         false,
		{From: ".env.staging", To: "env.old", Matched: true}:                  false,
		{From: ".env.staging", To: ".env.qa"}:                                 false,
		{From: "temp-keys.json", To: "keys.json"}:                             false,
		{From: "temp.env", To: "temp.env.1", Matched: true}:                   false,
		{From: ".env~", To: ".env~.2027"}:                                     false,
		{From: ".env~", To: ".env~"}:                                          false,
		{From: "staging.yml", To: "staging.yml", MovedOut: true}:              true,
		{From: "film.temp.mp4", To: "film.mp4"}:                               true,
		{From: "film.mp4.3fa1.partial", To: "film.mp4"}:                       true,
		{From: "temp", To: "template.html"}:                                   true,
		{From: "staging.yaml.bak", To: "staging.yaml", Matched: true}:         true,
		{From: "temp.csv.filepart", To: "temp.csv", Matched: true}:            true,
		{From: "temp_o.mp4", To: "staging.mp4", Matched: true}:                true,
		{From: ".env.staging", To: "tmp1", Matched: true}:                     false,
		{From: ".env.staging.bak", To: ".env.staging"}:                        false,
		{From: "fix-old.lock", To: "fix-old", Matched: true}:                  true,
		{From: "staging.lock", To: "staging", Matched: true}:                  true,
		{From: "yarn.lock", To: "yarn.old", Matched: true}:                    false,
		{From: "passwords", To: "tmp123", Matched: true}:                      false,
		{From: "a.key", To: "a.bak", Matched: true}:                           false,
		{From: "a.blend", To: "a.blend1", Matched: true}:                      false,
		{From: "a.key", To: "b.key"}:                                          false,
		{From: ".env", To: ".env.local"}:                                      false,
		{From: "template.key", To: "b.key"}:                                   false,
		{From: "passwords", To: "passwords~", Matched: true}:                  false,
		{From: "passwords", To: "passwords.~2~", Matched: true}:               false,
		{From: ".env", To: ".env.bak", Matched: true}:                         false,
		{From: "private", To: "archive", IsDir: true, Matched: true}:          false,
		{From: "private", To: "private", IsDir: true, Matched: true}:          false,
		{From: "tmp", To: "tmp2", IsDir: true, Matched: true}:                 false,
		{From: "node_modules", To: "node_modules_old", IsDir: true}:           false,
		{From: "a", To: "a.orig", Matched: true, MovedOut: true, IsDir: true}: false,
	} {
		require.Equal(t, want, rename.Frees(), "%+v", rename)
	}
}

func TestWhichRulesMatch(t *testing.T) {
	const rules = "*.o\n*.key\n"
	for name, c := range map[string]struct {
		saves       []string // A second apart.
		soon, later Match
	}{
		"never any":             {nil, None, None},
		"in force":              {[]string{rules}, Current, Current},
		"absent or empty":       {[]string{rules, ""}, Missing, Missing},
		"blank":                 {[]string{rules, "\r\n"}, Missing, Missing},
		"cut short":             {[]string{rules, "*.o\n*.k"}, Missing, Missing},
		"back again":            {[]string{rules, "", rules}, Current, Current},
		"removed":               {[]string{rules, "*.o\n"}, Replaced, None},
		"removed with its line": {[]string{rules, "*.o"}, Replaced, None},
		"only a comment left":   {[]string{rules, "# none\n"}, Replaced, None},
		"removed in two steps":  {[]string{rules, "", "*.o\n"}, Replaced, None},
		"removed, then absent":  {[]string{rules, "*.o\n", ""}, Missing, Missing},
		"added, then absent":    {[]string{"x\n", rules, ""}, Missing, Missing},
		"negated on a new line": {[]string{rules, rules + "!a.key\n"}, None, None},
	} {
		var r Rules
		now := time.Unix(0, 0)
		for _, text := range c.saves {
			next, err := ignore.Parse([]byte(text))
			require.NoError(t, err)
			now = now.Add(time.Second)
			r = r.Then(next, now)
		}
		require.Equal(t, c.soon, r.At(now).Match("a.key", false), name)
		require.Equal(t, c.later, r.At(now.Add(timings.NewRules)).Match("a.key", false), name)
		require.Equal(t, None, r.Match("a.txt", false), name)
	}
}

func TestFormerRulesAreBoundedAndKeepThoseThatStood(t *testing.T) {
	var r Rules
	for i := range 100 {
		next, _ := ignore.Parse(fmt.Appendf(nil, "file%d\n", i))
		r = r.Then(next, time.Time{})
	}
	require.Len(t, r.Former, maxFormer)
	require.Equal(t, Replaced, r.Match("file0", false))
}

func TestWhichEndingsLookDrawnAtRandom(t *testing.T) {
	for name, want := range map[string]string{
		"a.key.oQ3fz1A": "a.key", "a.key.XbQzkP": "a.key", ".env.2816394401": ".env", "a.key.tmp.9f3ac1": "a.key", "a.key.4211.1767625000": "a.key",
		"a.key": "", ".env.example": "", ".env.Example": "", "a.key.sha256": "", "a.key.gpg": "", "README.TEMPLATE": "",
	} {
		require.Equal(t, want, Stem(name), name)
	}
}

func TestWhichNamesSoundPrivate(t *testing.T) {
	for _, name := range []string{".env", ".env.local", "tls.key", "Credentials.json", "db_password"} {
		require.True(t, SoundsPrivate("app", name), name)
	}
	for _, name := range []string{"envelope.pdf", "keyframes.json", "monkey", "secretary.txt", "token.go", "keys.js"} {
		require.False(t, SoundsPrivate("app", name), name)
	}
	require.True(t, SoundsPrivate("secrets", "db"))
}

func TestWhichPathsLookSecret(t *testing.T) {
	for _, path := range []string{
		".env", "app/.env.local", ".env.production", ".ENV", "id_rsa", "a/id_ed25519_sk", ".netrc", ".ssh/config", "home/.gnupg/keys/a", ".aws/credentials",
		".env~", "id_rsa.bak", "..env.a8Kq2z", ".id_rsa.a8Kq2z", "ID_RSA", "id_rsa.pem", "id_rsa.ppk", "id_rsa2",
		".env2", ".env copy", ".env copy 2.local", ".env - Copy", ".env (1)", ".env (conflict from b 2027-01-08 152750 1).local", "id_rsa (copy)",
	} {
		require.True(t, LooksSecret(path, false), path)
	}
	for _, path := range []string{
		".env.example", ".env.local.sample", ".env.example.a8Kq2z", ".env.example~", ".env.d.ts", ".envrc", ".env/bin/python", "env", "prod.env", "id_rsa.pub", "id_rsa_test.go",
		".env copy.example", ".env notes.txt", "id_rsa (1).pub", "grid_rsa", ".ssh", "ssh/config", "talk.key", "cacert.pem", "keys/index.js", "secrets/manager.go", "credentials.py",
	} {
		require.False(t, LooksSecret(path, false), path)
	}
	require.True(t, LooksSecret("home/.ssh", true))
	require.False(t, LooksSecret(".env", true), "Python's environments have that name")
}
