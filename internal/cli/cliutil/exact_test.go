package cliutil

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJSONGivesTheExactBytesOfNamesThatAreNotUTF8(t *testing.T) {
	type named struct {
		Path string `json:"path"`
	}
	type row struct {
		named
		Size  int64   `json:"size"`
		Inner []named `json:"inner,omitempty"`
	}
	var out strings.Builder
	require.NoError(t, PrintList(&out, true, []row{{named{"a"}, 1, nil}, {named{"\xe9"}, 1<<62 + 1, []named{{"\xe8"}}}}, nil, nil))
	require.JSONEq(t, `[{"path": "a", "size": 1},
		{"path": "\ufffd", "path_base64": "6Q==", "size": 4611686018427387905, "inner": [{"path": "\ufffd", "path_base64": "6A=="}]}]`, out.String())
	require.Contains(t, out.String(), "4611686018427387905")
}
