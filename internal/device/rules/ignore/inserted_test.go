package ignore

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestRulesBetweenLinesOfUTF16Apply(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		encode := func(text string) string {
			encoded, err := unicode.UTF16(order, unicode.IgnoreBOM).NewEncoder().String(text)
			require.NoError(t, err)
			return encoded
		}
		for _, inserted := range []string{"", "payroll.csv\n", "keys\n", "clé\r\nkey\n"} {
			text, err := Decode(FileName, []byte(encode("\uFEFF*.o\r\n海上\r\n")+inserted+encode("*.log\n中山\n")+inserted+encode("x\n")))
			require.NoError(t, err)
			require.Equal(t, "*.o\r\n海上\r\n"+inserted+"*.log\n中山\n"+inserted+"x\n", text)
		}
	}
}
