package steps_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"vouch/internal/device/files/hosted/steps"
)

func TestScratchNames(t *testing.T) {
	for path, want := range map[string]bool{
		"a/~WRL0001.TMP": true, "plan.docx.sb-1a2b3c4d-Xy12ab": true, "plan.key.sb-1a2b3c4d-Xy12ab/plan.key": true, "a/.smbdeleteAAA4f": true,
		"shot.tmp/frame.exr": false, "tmp": false, "20270108": false, "notes.sb-final": false, ".settings": false,
	} {
		assert.Equal(t, want, steps.IsScratch(path, false), path)
	}
	assert.False(t, steps.IsScratch("shot.tmp", true))
}

func TestWhichRenamesOnlyFreeAName(t *testing.T) {
	for _, c := range []struct {
		from, to       string
		alone, ifReady bool
	}{
		{"plan.docx", "~WRL0001.tmp", true, true},
		{"1.docx", "~WRL0001.tmp", true, true},
		{"plan.docx", "plan.docx.sb-1a2b3c4d-Xy12ab", true, true},
		{"plan.docx", "plan.tmp", false, true},
		{"shot.blend", "shot.blend1", false, true},
		{"plan.dwg", "plan.bak", false, true},
		{"plan.docx", "final.docx", false, false},
		{"plan.docx", "plan.DOCX", false, false},
		{"A1B2C300", "plan.xlsx", false, false},
	} {
		assert.Equal(t, c.alone, steps.PutsAside(c.from, c.to, false), c)
		assert.Equal(t, c.ifReady, steps.PutsAside(c.from, c.to, true), c)
	}
}
