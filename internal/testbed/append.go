package testbed

import (
	"os"

	"github.com/stretchr/testify/require"
)

// Append adds to the end of a file.
func (d Device) Append(name, text string) {
	d.t.Helper()
	WithoutForks(func() {
		file, err := os.OpenFile(d.Path(name), os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(d.t, err)
		_, err = file.WriteString(text)
		require.NoError(d.t, err)
		require.NoError(d.t, file.Close())
	})
}
