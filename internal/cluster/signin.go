package cluster

import (
	"context"

	"vouch/internal/wire"
)

// ChangeSignIn is Change for the settings of sign-in.
func (a *Admin) ChangeSignIn(ctx context.Context, change *wire.SignInChange) error {
	a.HandBack(ctx)
	err := a.Meta.ChangeSignIn(ctx, change)
	if err == nil {
		a.keepDecisions(ctx)
	}
	return err
}

func (a *Admin) repeatSignIn(ctx context.Context, all []*wire.Decision) error {
	var latest *wire.SignIn
	for _, d := range all {
		if d.SignIn.GetDecidedNs() > latest.GetDecidedNs() {
			latest = d.SignIn
		}
	}
	if latest == nil {
		return nil
	}
	return a.Meta.ChangeSignIn(ctx, &wire.SignInChange{Repeat: latest})
}

type personKey struct{}

// OnBehalfOf marks what an administrator does for a person who has signed in. The tokens that they are shown end with their role.
func OnBehalfOf(ctx context.Context, user *wire.Party) context.Context {
	return context.WithValue(ctx, personKey{}, user.Id)
}

func personIn(ctx context.Context) (user uint64) {
	user, _ = ctx.Value(personKey{}).(uint64)
	return user
}
