package settle

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryTemporaryNameHasOneOfTheSigns(t *testing.T) {
	for name := range strings.FieldsSeq(".a ~a #a a~ a@ a.TMP tmp1 temp-a a.temp a.new a.lock a.Part a.partial a.crdownload sedAb12Cd") {
		require.True(t, IsTemporary(name), name)
	}
	for name := range strings.FieldsSeq("a.txt template.go a#b used.c") {
		require.False(t, IsTemporary(name), name)
	}
}
