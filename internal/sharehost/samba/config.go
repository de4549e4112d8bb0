// Package samba words a share host's settings as Samba reads them. It sees values only.
package samba

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/crypto/md4" //nolint:staticcheck // SMB's logins are defined by it.
)

// The files that Config refers to, in Samba's directory.
const (
	ModuleFile    = "vouch.so"
	PasswordsFile = "smbpasswd"
)

// Config returns smb.conf. Samba keeps all its files in dir, and mount is that of the login %u. Neither needs quoting.
func Config(dir, mount string, listen netip.AddrPort) string {
	only := ""
	if address := listen.Addr(); address.IsValid() {
		only = fmt.Sprintf("interfaces = %s/8\nbind interfaces only = yes", address) // With a mask, it need not be an interface's first address.
	}
	return strings.NewReplacer("DIR", dir, "MOUNT", mount, "PORT", fmt.Sprint(listen.Port()), "ONLY", only).Replace(config)
}

const config = `[global]
server role = standalone server
server string = Vouch
netbios name = VOUCH
smb ports = PORT
ONLY

# It calls nobody, and offers nothing but the share.
disable netbios = yes
multicast dns register = no
name resolve order = host
server multi channel support = no
host msdfs = no
load printers = no
disable spoolss = yes
printcap name = /dev/null
usershare path =
enable core files = no

server min protocol = SMB3_00
server smb encrypt = required
restrict anonymous = 2
passdb backend = smbpasswd:DIR/` + PasswordsFile + `
# Only vouch changes a password.
check password script = /bin/false

private dir = DIR/private
lock directory = DIR/locks
state directory = DIR/locks
cache directory = DIR/locks
pid directory = DIR
ncalrpc dir = DIR/rpc
log file = DIR/log

# A silent link ends after 20 s.
socket options = TCP_NODELAY SO_KEEPALIVE TCP_KEEPIDLE=10 TCP_KEEPINTVL=2 TCP_KEEPCNT=5 TCP_USER_TIMEOUT=20000

# Nothing would break a lease when a colleague saves.
smb2 leases = no
oplocks = no
durable handles = no
csc policy = disable
# Samba keeps clients' locks itself. The kernel's would put off its closes.
posix locking = no
kernel change notify = no
# Sync changes names behind Samba's back.
stat cache = no
getwd cache = no

preload modules = DIR/` + ModuleFile + `
fruit:nfs_aces = no

[vouch]
path = MOUNT
read only = no
vfs objects = vouch catia fruit streams_xattr
vouch:socket = MOUNT.sock
fruit:encoding = native
# Archives, memory cards and rsync have files named ._NAME too.
fruit:veto_appledouble = no
create mask = 0644
map archive = no
acl allow execute always = yes
`

// Account is a login as Unix and Samba know it.
type Account struct {
	UID uint32 `toml:"uid"`
	// GID lets it into its device. Each password has its own, so a session that outlasts one gets nowhere.
	GID  uint32 `toml:"gid"`
	Hash string `toml:"nt_hash"`
}

// SystemAccounts begins the file of Unix accounts.
const SystemAccounts = "root:x:0:0::/:/bin/false\nnobody:x:65534:65534::/:/bin/false\n"

// Lines returns a login's in that file, and in PasswordsFile.
func (a Account) Lines(login string) (unix, password string) {
	return fmt.Sprintf("%s:x:%d:%d::/:/bin/false\n", login, a.UID, a.GID),
		fmt.Sprintf("%s:%d:%s:%s:[UX         ]:LCT-00000001:\n", login, a.UID, strings.Repeat("X", 32), a.Hash)
}

var loginPattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,31}$`)

// Login returns a name as it is kept. Clients ignore case.
func Login(name string) (string, error) {
	switch login := strings.ToLower(name); {
	case !loginPattern.MatchString(login):
		return "", fmt.Errorf("the login %q must be 1 to 32 letters, digits, dots, dashes or underscores, and start with a letter or digit", name)
	case slices.Contains([]string{"root", "nobody", "guest"}, login):
		return "", fmt.Errorf("the login %q has a meaning of its own to Samba: choose another", name)
	default:
		return login, nil
	}
}

// Hash returns a password as Account has it.
func Hash(password string) (string, error) {
	const longest = 256
	switch {
	case password == "":
		return "", errors.New("the password is empty")
	case !utf8.ValidString(password) || strings.ContainsFunc(password, unicode.IsControl) || utf8.RuneCountInString(password) > longest:
		return "", fmt.Errorf("the password must be one line of text, of at most %d characters", longest)
	}
	hash := md4.New()
	err := binary.Write(hash, binary.LittleEndian, utf16.Encode([]rune(password)))
	return fmt.Sprintf("%X", hash.Sum(nil)), err
}

// Build names a Samba. Debian's patches change the package's version alone.
type Build struct {
	Version string
	Package string // Empty if it is not installed as one.
}

var builtFor = regexp.MustCompile(`\nBuilt for Samba (\S+) of package (\S+)\n`)

// CheckModule refuses a module that was built for another Samba, since it reads that one's private structures.
func CheckModule(module []byte, found Build) error {
	switch stamp := builtFor.FindSubmatch(module); {
	case stamp == nil:
		return errors.New("it is not Vouch's module for Samba")
	case string(stamp[1]) != found.Version || found.Package != "" && string(stamp[2]) != found.Package:
		return fmt.Errorf("the module was built for Samba %s %s, but this is version %s", stamp[1], stamp[2], strings.TrimSpace(found.Version+" "+found.Package))
	}
	return nil
}
