package race

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// parse reads ops such as "w0a": a verb, a parent and an id. A write's content is its id.
func parse(text string) (ops Ops) {
	verbs := map[byte]wire.Op_Verb{'c': wire.Op_CREATE, 'w': wire.Op_WRITE, 'm': wire.Op_MOVE, 't': wire.Op_SET_ATTRIBUTES, 'd': wire.Op_DELETE}
	for word := range strings.FieldsSeq(text) {
		op := &wire.Op{Verb: verbs[word[0]], Parent: []byte(word[1:2]), Id: []byte(word[2:])}
		if ops = append(ops, op); op.Verb == wire.Op_WRITE || op.Verb == wire.Op_CREATE {
			op.Content = &wire.Content{Hashes: op.Id}
		}
	}
	return ops
}

var winner = &wire.Content{Hashes: []byte("W")}

func TestHowBeatenOpsGiveWay(t *testing.T) {
	for text, want := range map[string]Verdict{
		"w0a wab":     {Way: AsCopy, Lost: true},
		"w0a waW":     {},
		"m0a tab":     {Way: Beneath},
		"w0a dab":     {Way: ComeBack},
		"m0a wab":     {Way: AsCopy, Lost: true, First: 1},
		"w0a mab":     {Way: AsCopy, Lost: true, Moved: true},
		"w0a w1b wbc": {Way: AsCopy, Lost: true, First: 1, Covered: true},
		"w0a t1b":     {},
		"c0a":         {},
	} {
		ops := parse(text)
		require.Equal(t, want, ops.Judge(ops.Beaten([]byte("0"), nil), winner), text)
	}
}

func TestOpsThatMayYetWinKeepTheirFile(t *testing.T) {
	landed := parse("w0a")
	require.False(t, landed.Judge(landed.Beaten([]byte("a"), []byte("a")), winner).Lost)
	require.Zero(t, parse("w1a w0b").Judge(Loss{[]byte("0")}, winner))
}

func TestWhichFilesLoseTheirName(t *testing.T) {
	for text, want := range map[string][2]bool{"c0a": {true, false}, "c0W": {}, "t0a": {true, false}, "m0a": {true, true}} {
		ops, taker := parse(text), &wire.Revision{Content: winner}
		require.Equal(t, want, [2]bool{ops.LoseName(true, taker), ops.LoseName(false, taker)}, text)
	}
}
