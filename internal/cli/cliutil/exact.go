package cliutil

import (
	"bytes"
	"encoding/json"
	"io"
	"reflect"
	"strings"
	"unicode/utf8"
)

// PrintJSON writes an indented value. JSON cannot hold a name that is not UTF-8,
// so such a field gets a twin, FIELD_base64, with the exact bytes.
func PrintJSON(w io.Writer, value any) error {
	var text bytes.Buffer
	if err := encodeJSON(&text, value); err != nil {
		return err
	}
	if !bytes.Contains(text.Bytes(), []byte(`\ufffd`)) {
		_, err := text.WriteTo(w)
		return err
	}
	var tree any
	decoder := json.NewDecoder(&text)
	decoder.UseNumber()
	if err := decoder.Decode(&tree); err != nil {
		return err
	}
	addExactBytes(tree, reflect.ValueOf(value))
	return encodeJSON(w, tree)
}

func encodeJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// addExactBytes takes a value, and the tree that its JSON decodes to.
func addExactBytes(tree any, value reflect.Value) {
	value = reflect.Indirect(value)
	if list, ok := tree.([]any); ok && value.Kind() == reflect.Slice {
		for i := range min(len(list), value.Len()) {
			addExactBytes(list[i], value.Index(i))
		}
	}
	object, ok := tree.(map[string]any)
	if !ok || value.Kind() != reflect.Struct {
		return
	}
	for field, inner := range value.Fields() {
		switch name, _, _ := strings.Cut(field.Tag.Get("json"), ","); {
		case field.Anonymous && name == "":
			addExactBytes(object, inner)
		case inner.Kind() != reflect.String:
			addExactBytes(object[name], inner)
		case object[name] != nil && !utf8.ValidString(inner.String()):
			object[name+"_base64"] = []byte(inner.String())
		}
	}
}
