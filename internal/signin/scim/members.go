package scim

import (
	"context"
	"maps"
	"slices"

	"github.com/elimity-com/scim"
	scimerrors "github.com/elimity-com/scim/errors"
	"github.com/scim2/filter-parser/v2"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// stepsAtOnce keeps each command short, since the control group does one at a time.
const stepsAtOnce = 2000

// regrouping is the net change that a request makes to a group's members.
type regrouping struct {
	isIn     map[string]bool // By id.
	emptying bool            // Everyone else leaves.
}

func (g *regrouping) set(ids []string, in bool) {
	if g.isIn == nil {
		g.isIn = map[string]bool{}
	}
	for _, id := range ids {
		g.isIn[id] = in
	}
}

func (g *regrouping) apply(o scim.PatchOperation) error {
	removes := o.Op == scim.PatchOperationRemove
	if o.Path.ValueExpression != nil || partOf(*o.Path) != "" {
		ids := idsIn(o.Path.ValueExpression)
		if g.set(ids, false); ids == nil || !removes || partOf(*o.Path) != "" {
			return scimerrors.ScimErrorInvalidPath
		}
		return nil
	}
	if o.Op == scim.PatchOperationReplace || removes && o.Value == nil {
		*g = regrouping{emptying: true}
	}
	g.set(valuesIn(o.Value), !removes)
	return nil
}

// idsIn reads `value eq "a" or value eq "b"`, and returns nil for any other filter.
func idsIn(expression filter.Expression) []string {
	if either, ok := expression.(*filter.LogicalExpression); ok {
		if left, right := idsIn(either.Left), idsIn(either.Right); either.Operator == filter.OR && left != nil && right != nil {
			return append(left, right...)
		}
	} else if id, found := equalTo(expression, "value"); found {
		return []string{id}
	}
	return nil
}

// stepsOf returns the steps that take access away apart from those that give it.
func (d directory) stepsOf(ctx context.Context, group *wire.Party, g regrouping) (leaving, joining []*wire.AccessStep, _ error) {
	group = &wire.Party{Kind: wire.Party_GROUP, Id: group.Id}
	if g.emptying {
		members, err := d.admin.Parties(ctx, &wire.PartiesRequest{Of: group})
		if err != nil {
			return nil, nil, err
		}
		for _, member := range members {
			if id := idOf(member); g.isIn[id] {
				delete(g.isIn, id)
			} else {
				g.set([]string{id}, false)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(g.isIn)) {
		if user := partyWith(wire.Party_USER, id); user.Id != 0 && g.isIn[id] {
			joining = append(joining, &wire.AccessStep{Verb: wire.AccessStep_JOIN, Party: user, Group: group})
		} else if user.Id != 0 {
			leaving = append(leaving, &wire.AccessStep{Verb: wire.AccessStep_LEAVE, Party: user, Group: group})
		}
	}
	return leaving, joining, nil
}

// regroup may stop half-way in an outage. The provider then repeats its request, which is harmless.
func (d directory) regroup(ctx context.Context, all []*wire.AccessStep) error {
	for steps := range slices.Chunk(all, stepsAtOnce) {
		if err := d.forThoseWhoExist(ctx, steps); err != nil {
			return err
		}
	}
	return nil
}

// forThoseWhoExist passes over ids that are no user's, such as a deleted one's or a group's, so that they hold up nobody else.
func (d directory) forThoseWhoExist(ctx context.Context, steps []*wire.AccessStep) error {
	switch err := d.admin.ChangeAccess(ctx, steps...); {
	case rpc.CodeOf(err) != rpc.NotFound:
		return err
	case len(steps) == 1:
		return nil
	}
	if err := d.forThoseWhoExist(ctx, steps[:len(steps)/2]); err != nil {
		return err
	}
	return d.forThoseWhoExist(ctx, steps[len(steps)/2:])
}
