package testbed

import (
	"os"

	"github.com/stretchr/testify/require"
)

// Append adds to the end of a file.
func (d Device) Append(name, text string) {
	d.t.Helper()
	d.edit(name, os.O_APPEND, func(file *os.File) {
		_, err := file.WriteString(text)
		require.NoError(d.t, err)
	})
}

// Patch writes a text at each of some offsets, in one save.
func (d Device) Patch(name, text string, offsets ...int64) {
	d.t.Helper()
	d.edit(name, 0, func(file *os.File) {
		for _, offset := range offsets {
			_, err := file.WriteAt([]byte(text), offset)
			require.NoError(d.t, err)
		}
	})
}

func (d Device) edit(name string, flags int, write func(*os.File)) {
	WithoutForks(func() {
		file, err := os.OpenFile(d.Path(name), os.O_WRONLY|flags, 0)
		require.NoError(d.t, err)
		write(file)
		require.NoError(d.t, file.Close())
	})
}
