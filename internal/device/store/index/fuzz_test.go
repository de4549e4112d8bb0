package index_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/index"
)

func FuzzADamagedIndexIsRightOrSaysSo(f *testing.F) {
	f.Add(uint16(0), []byte{}, true)
	f.Add(uint16(40), []byte{0xff, 0xff, 0xff, 0xff}, false)
	f.Add(uint16(300), []byte("rot"), true)
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte, spareToo bool) {
		r := newRig(t, 1)
		for range 3 {
			r.change()
		}
		require.NoError(t, r.Close())
		for name, hit := range map[string]bool{"index/main": true, "index/spare": spareToo} {
			if hit {
				file, err := r.fs.OpenFile(name, os.O_RDWR, 0)
				require.NoError(t, err)
				_, err = file.WriteAt(damage, int64(offset))
				require.NoError(t, err)
			}
		}
		opened, condition, err := index.Open(r.fs, &r.guard, 2, "")
		if err != nil {
			require.ErrorIs(t, err, index.ErrVersion)
			return
		}
		defer opened.Close()
		require.True(t, condition == index.Sound || len(damage) > 0)
		if condition == index.Sound {
			for key, value := range r.model {
				require.Equal(t, value, string(opened.Get([]byte(key))))
			}
		}
	})
}
