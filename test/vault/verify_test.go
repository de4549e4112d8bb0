package vault

import (
	"errors"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
	"vouch/internal/vault/bucket"
	"vouch/internal/wire"
)

func TestVerifySaysThatItReplacedAnObject(t *testing.T) {
	t.Parallel()
	b, place := start(t), t.TempDir()
	b.keepAt(bucket.Address{Place: place})
	b.Device(1).Write("film", random(wire.BlockSize))
	b.flush()
	require.NoError(t, os.Truncate(objectFiles(t, place)[0], 1000))
	verified := b.RunAdmin("vault", "verify")
	var fault error
	if !regexp.MustCompile(`(?i)\b(damaged|replaced|repaired)\b`).MatchString(verified.OK() + verified.Stderr) {
		fault = errors.New("it tells of no damage")
	}
	known.Fails(t, "no damage", fault)
}
