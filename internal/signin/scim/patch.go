package scim

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/elimity-com/scim"
	scimerrors "github.com/elimity-com/scim/errors"
	scimfilter "github.com/elimity-com/scim/filter"
	"github.com/elimity-com/scim/schema"
	"github.com/scim2/filter-parser/v2"
)

type operation struct {
	Op    string `json:"op"`
	Path  string `json:"path,omitempty"`
	Value any    `json:"value,omitempty"`
}

// simplifying rewrites a patch before the library checks it. That refuses a whole patch for one unknown attribute, and so would keep a leaver in.
func (d directory) simplifying(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var patch struct {
			Schemas    []string
			Operations []operation
		}
		if err := json.NewDecoder(r.Body).Decode(&patch); err != nil || len(patch.Operations) == 0 {
			fail(w, scimerrors.ScimErrorInvalidSyntax)
			return
		}
		if patch.Operations = d.simplify(patch.Operations); len(patch.Operations) == 0 {
			r.Method = http.MethodGet
		}
		body, _ := json.Marshal(patch) // It was JSON.
		r.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(w, r)
	})
}

// simplify gives each operation a path, and leaves out those on attributes that are not kept.
func (d directory) simplify(operations []operation) (kept []operation) {
	for _, o := range operations {
		if n := len(d.schema.ID); len(o.Path) >= n && strings.EqualFold((o.Path + ":")[:n+1], d.schema.ID+":") { // Case does not matter in a URN either.
			o.Path = strings.TrimPrefix(o.Path[n:], ":")
		}
		if values, isMap := o.Value.(map[string]any); isMap && o.Path == "" {
			for _, path := range slices.Sorted(maps.Keys(values)) {
				kept = append(kept, d.simplify([]operation{{o.Op, cmp.Or(path, "id"), values[path]}})...)
			}
		} else if path, err := filter.ParsePath([]byte(o.Path)); err == nil && d.keeps(path) || err != nil && !strings.HasPrefix(o.Path, "urn:") {
			if o.Value == nil && strings.EqualFold(o.Op, scim.PatchOperationReplace) {
				o.Op = scim.PatchOperationRemove
			}
			if o.Value != nil || !strings.EqualFold(o.Op, scim.PatchOperationAdd) {
				kept = append(kept, o)
			}
		}
	}
	return kept
}

func partOf(path filter.Path) string {
	return cmp.Or(path.SubAttributeName(), path.AttributePath.SubAttributeName())
}

func (d directory) attribute(path filter.Path) (schema.CoreAttribute, bool) {
	return append(schema.Attributes{schema.SimpleCoreAttribute(text("externalId"))}, d.schema.Attributes...).ContainsAttribute(path.AttributePath.AttributeName)
}

func (d directory) keeps(path filter.Path) bool {
	attribute, known := d.attribute(path)
	_, hasPart := attribute.SubAttributes().ContainsAttribute(partOf(path))
	return known && path.AttributePath.URI() == "" && (hasPart || partOf(path) == "")
}

// apply makes one simplified operation on any attribute but a group's members.
func (d directory) apply(values map[string]any, o scim.PatchOperation) {
	attribute, _ := d.attribute(*o.Path)
	part, hasPart := attribute.SubAttributes().ContainsAttribute(partOf(*o.Path))
	name, removes := attribute.Name(), o.Op == scim.PatchOperationRemove
	edit := func(old any) any {
		fields := map[string]any{}
		former, _ := old.(map[string]any)
		given, _ := o.Value.(map[string]any)
		maps.Copy(fields, former)
		if maps.Copy(fields, given); hasPart && removes {
			delete(fields, part.Name())
		} else if hasPart {
			fields[part.Name()] = o.Value
		}
		return fields
	}
	items, _ := values[name].([]any)
	matches := func(item any) bool {
		fields, _ := item.(map[string]any)
		return o.Path.ValueExpression == nil || scimfilter.NewFilterValidator(o.Path.ValueExpression, schema.Schema{Attributes: attribute.SubAttributes()}).PassesFilter(fields) == nil
	}
	switch given, isList := o.Value.([]any); {
	case removes && !hasPart && attribute.MultiValued():
		values[name] = slices.DeleteFunc(items, matches)
	case removes && !hasPart:
		delete(values, name)
	case isList && o.Op == scim.PatchOperationAdd:
		values[name] = append(slices.DeleteFunc(items, func(item any) bool { return slices.Contains(valuesIn(given), valueOf(item)) }), given...)
	case isList || !attribute.HasSubAttributes():
		values[name] = o.Value
	case !attribute.MultiValued():
		values[name] = edit(values[name])
	case !slices.ContainsFunc(items, matches): // Entra makes an item by naming it: emails[type eq "work"].value.
		made := map[string]any{}
		if kind, found := equalTo(o.Path.ValueExpression, "type"); found {
			made["type"] = kind
		}
		values[name] = append(items, edit(made))
	default:
		for i, item := range items {
			if matches(item) {
				items[i] = edit(item)
			}
		}
	}
}

func valueOf(item any) string {
	fields, _ := item.(map[string]any)
	value, _ := fields["value"].(string)
	return value
}

func valuesIn(list any) (values []string) {
	items, _ := list.([]any)
	for _, item := range items {
		values = append(values, valueOf(item))
	}
	return values
}

// equalTo returns the value that an attribute must have to pass a filter, if there is one.
func equalTo(expression filter.Expression, attribute string) (string, bool) {
	switch e := expression.(type) {
	case *filter.AttributeExpression:
		value, isText := e.CompareValue.(string)
		return value, isText && e.Operator == filter.EQ && strings.EqualFold(e.AttributePath.AttributeName, attribute)
	case *filter.LogicalExpression:
		if e.Operator != filter.AND {
			break
		} else if value, found := equalTo(e.Left, attribute); found {
			return value, true
		}
		return equalTo(e.Right, attribute)
	}
	return "", false
}

// unescape reads a filter's strings as JSON's, which the parser leaves as they were written.
func unescape(expression filter.Expression) {
	switch e := expression.(type) {
	case *filter.AttributeExpression:
		if written, isText := e.CompareValue.(string); isText {
			_ = json.Unmarshal([]byte(`"`+written+`"`), &e.CompareValue) // Or it stays.
		}
	case *filter.LogicalExpression:
		unescape(e.Left)
		unescape(e.Right)
	}
}

// byElement rewrites `members eq X` and `members.value eq X` as `members[value eq X]`, the only form that the library evaluates. Operands change in place.
func byElement(expression filter.Expression) filter.Expression {
	switch e := expression.(type) {
	case *filter.LogicalExpression:
		e.Left, e.Right = byElement(e.Left), byElement(e.Right)
	case *filter.NotExpression:
		e.Expression = byElement(e.Expression)
	case *filter.AttributeExpression:
		if list := e.AttributePath; strings.EqualFold(list.AttributeName, "members") || strings.EqualFold(list.AttributeName, "emails") {
			e.AttributePath = filter.AttributePath{AttributeName: cmp.Or(list.SubAttributeName(), "value")}
			list.SubAttribute = nil
			return &filter.ValuePath{AttributePath: list, ValueFilter: e}
		}
	}
	return expression
}
