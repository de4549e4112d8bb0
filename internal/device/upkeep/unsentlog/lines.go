package unsentlog

import (
	"encoding/base64"
	"encoding/json"
	"strconv"
)

// Each file of a burst has three notes, and reflection would be a tenth of all that the core does for it. So these write what package json reads.

// object is an unfinished one. It leaves out zeros.
type object []byte

func (o object) key(name string) object {
	if o[len(o)-1] != '{' {
		o = append(o, ',')
	}
	return append(append(append(o, '"'), name...), '"', ':')
}

func (o object) number(name string, value uint64) object {
	if value == 0 {
		return o
	}
	return strconv.AppendUint(o.key(name), value, 10)
}

func (o object) flag(name string, isSet bool) object {
	if !isSet {
		return o
	}
	return append(o.key(name), "true"...)
}

func (o object) bytes(name string, value []byte) object {
	if len(value) == 0 {
		return o
	}
	return append(base64.StdEncoding.AppendEncode(append(o.key(name), '"'), value), '"')
}

func (o object) other(name string, value any) object {
	text, _ := json.Marshal(value) // It has no way to fail.
	return append(o.key(name), text...)
}

func (o object) names(n names) object {
	if n.FolderName != "" {
		o = o.other("FolderName", n.FolderName)
	}
	return o.bytes("Path", n.Path).bytes("From", n.From).bytes("Hashes", n.Hashes).bytes("Target", n.Target)
}

func (n names) appendJSON(data []byte) []byte { return append(object(append(data, '{')).names(n), '}') }

func (n *Note) appendJSON(data []byte) []byte {
	o := object(append(data, '{')).number("Version", uint64(n.Version)).number("Folder", n.Folder).bytes("ID", n.ID).
		number("Verb", uint64(n.Verb)).number("Kind", uint64(n.Kind)).number("Of", n.Of).number("In", n.In).number("Size", n.Size).flag("Unsure", n.Unsure).
		names(n.names()).number("File", n.File).number("Serial", n.Serial).number("Sum", n.Sum).
		flag("OnlyHeld", n.OnlyHeld).flag("Unrecorded", n.Unrecorded).bytes("Sealed", n.Sealed)
	if n.Run != nil {
		o = o.other("Run", n.Run)
	}
	return append(o, '}')
}
