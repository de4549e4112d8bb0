package wire

import (
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// The calls on a folder's past and its labels.
var (
	GatewayPast   = rpc.NewCall[PastRequest, PastReply](1210, "past", identity.Device)
	GatewayLabel  = rpc.NewCall[LabelRequest, Empty](1211, "label", identity.Device)
	GatewayLabels = rpc.NewCall[LabelsRequest, Labels](1212, "labels", identity.Device)

	MetaPast   = rpc.NewCall[PastRequest, PastReply](1213, "meta.past", metaFolderUser...)
	MetaLabel  = rpc.NewCall[LabelRequest, Empty](1214, "meta.label", metaFolderUser...)
	MetaLabels = rpc.NewCall[LabelsRequest, Labels](1215, "meta.labels", metaFolderUser...)
)

// MaxLabels is a folder's limit.
const MaxLabels = 10_000

const maxLabelBytes = 100

// PastName is that of the way into the past, at the top of each folder. No new entry may take it, since that would pass for the past.
const PastName = ".vouchpast"

// ParsePastTime reads RFC 3339, or that without its colons, which no name on a share can have.
func ParsePastTime(name string) (_ time.Time, isTime bool) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T150405Z0700"} {
		if at, err := time.Parse(layout, name); err == nil {
			return at, true
		}
	}
	return time.Time{}, false
}

// CheckLabel reports why a name cannot be a label's. It becomes a directory, beside those that are times.
func CheckLabel(name string) error {
	switch _, isTime := ParsePastTime(name); {
	case name == "" || len(name) > maxLabelBytes:
		return fmt.Errorf("a label has 1 to %d bytes", maxLabelBytes)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) || strings.Contains(name, "/") || name[0] == '.':
		return fmt.Errorf("the label %q must be one line of text, with no slash and no dot at its start", name)
	case isTime:
		return fmt.Errorf("the label %q would be taken for a time", name)
	}
	return nil
}
