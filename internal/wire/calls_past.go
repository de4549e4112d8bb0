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

// CheckLabel reports why a name cannot be a label's. It becomes a directory, beside those that are times.
func CheckLabel(name string) error {
	switch _, notTime := time.Parse(time.RFC3339, name); {
	case name == "" || len(name) > maxLabelBytes:
		return fmt.Errorf("a label has 1 to %d bytes", maxLabelBytes)
	case !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) || strings.Contains(name, "/") || name[0] == '.':
		return fmt.Errorf("the label %q must be one line of text, with no slash and no dot at its start", name)
	case notTime == nil:
		return fmt.Errorf("the label %q would be taken for a time", name)
	}
	return nil
}
