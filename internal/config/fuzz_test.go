package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzASettingReadsBackAsItIsPrinted(f *testing.F) {
	for _, text := range []string{"1d12h", "106751.9d", "-90s", "20 GiB", "1.5Mbit", "15 EiB", "0"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var duration, sameDuration Duration
		if duration.UnmarshalText(text) == nil {
			printed, _ := duration.MarshalText()
			require.NoError(t, sameDuration.UnmarshalText(printed))
			require.Equal(t, duration, sameDuration)
			require.True(t, duration.Duration >= 0 || text[0] == '-', "it overflowed")
		}
		var size, sameSize Size
		if size.UnmarshalText(text) == nil && size.Bytes < 1<<53 { // Larger ones are read as floats.
			printed, _ := size.MarshalText()
			require.NoError(t, sameSize.UnmarshalText(printed))
			require.Equal(t, size, sameSize)
		}
	})
}
