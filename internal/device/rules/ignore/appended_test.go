package ignore

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

func TestRulesAppendedToUTF16Apply(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		encode := func(text string) string {
			encoded, err := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(text)
			require.NoError(t, err)
			return encoded
		}
		for _, first := range []string{"*.o\r\n", "*.o", "図面\r\n*.o\r\n"} {
			for appended, name := range map[string]string{"secret.env\n": "secret.env", "odd\nkey\n": "key", "clé\n": "clé", "secrets.yaml": "secrets.yaml"} {
				rules, err := Parse([]byte(encode(first) + appended))
				require.NoError(t, err)
				require.True(t, rules.Match(name, false), "%q after %q", appended, first)
				require.True(t, rules.Match("a.o", false))
			}
		}
		for _, last := range []string{"図面", "上下", "秘密", "личное"} {
			rules, err := Parse([]byte(encode("*.o\r\n" + last)))
			require.NoError(t, err)
			require.True(t, rules.Match(last, false), last)
		}
		_, err := Parse([]byte(encode("*.o\r\n") + "cl\xe9s\n"))
		require.ErrorContains(t, err, "save it as UTF-8")
	}
}

func TestJoinedFilesKeepEveryRule(t *testing.T) {
	little, big := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM)
	encode := func(as encoding.Encoding, text string) string {
		encoded, err := as.NewEncoder().String(text)
		require.NoError(t, err)
		return encoded
	}
	for _, as := range [][2]encoding.Encoding{{unicode.UTF8BOM, unicode.UTF8BOM}, {unicode.UTF8, unicode.UTF8BOM}, {little, little}, {big, unicode.UTF8BOM}} {
		for _, first := range []string{"*.o\n", "*.o"} {
			rules, err := Parse([]byte(encode(as[0], first) + encode(as[1], "payroll\n")))
			require.NoError(t, err)
			require.True(t, rules.Match("a.o", false) && rules.Match("payroll", false), "%v, after %q", as, first)
		}
	}
	_, err := Parse([]byte(encode(little, "*.o\n") + encode(big, "payroll\n")))
	require.ErrorContains(t, err, "save it as UTF-8")
}
