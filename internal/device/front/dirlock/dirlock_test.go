package dirlock

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyFlocksThatAreHeldAreRead(t *testing.T) {
	require.Equal(t, []Lock{{Device{0, 0x4b}, 1<<63 + 1, true}, {Device{0x103, 2}, 7, false}}, parse(`1: POSIX  ADVISORY  WRITE 31 00:4b:5 0 EOF
2: FLOCK  ADVISORY  WRITE 32 00:4b:9223372036854775809 0 EOF
2: -> FLOCK  ADVISORY  READ 33 00:4b:9223372036854775809 0 EOF
3: OFDLCK ADVISORY  READ -1 00:4b:6 0 EOF
ino:	7
lock:	1: FLOCK  ADVISORY  READ 0 103:02:7 0 EOF
`))
}
