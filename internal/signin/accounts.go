package signin

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"vouch/internal/wire"
)

// person is what the provider says of whoever has signed in.
type person struct {
	account *wire.Account
	name    string
	address string // Only one that the provider has verified, since many let people type their own.
	// isVouchedFor says that the name is from a claim that an administrator chose.
	isVouchedFor bool
}

func personIn(claims map[string]any, chosen string) (p person, _ error) {
	p.isVouchedFor = chosen != ""
	if fmt.Sprint(claims["email_verified"]) == "true" {
		p.address, _ = claims["email"].(string)
	} else if isOfItsTenant(claims) {
		p.address, _ = claims[DefaultClaim].(string)
	}
	claim := cmp.Or(chosen, DefaultClaim)
	if chosen == "" && claims[claim] == nil && claims["email"] != nil {
		claim = "email"
	}
	if p.name, _ = claims[claim].(string); p.name == "" {
		return person{}, fmt.Errorf("the provider sent no %s: name the claim that has the user's name with `vouch admin signin set --user-claim`", claim)
	} else if claim == "email" && p.address != p.name && (chosen == "" || !isOfItsTenant(claims)) {
		return person{}, fmt.Errorf("the provider has not verified the address %q", p.name)
	}
	return p, nil
}

// isOfItsTenant reports an account in Entra that is no guest. That says nothing of addresses, and
// its subject is not its id in SCIM, but only an administrator can set the name with which it signs in.
func isOfItsTenant(claims map[string]any) bool {
	home, hasHome := claims["idp"]
	return claims["tid"] != nil && claims["oid"] != nil && claims["email_verified"] == nil && (!hasHome || fmt.Sprint(home) == fmt.Sprint(claims["iss"]))
}

// match is how well a new account fits the user whose name it bears. People can choose their names.
type match int

const (
	contradicted match = iota // The user has an id or an address, and the account has neither.
	byName
	proved
)

func (p person) match(user *wire.Party) match {
	var profile struct{ Emails []struct{ Value string } }
	_ = json.Unmarshal(user.Profile, &profile) // One that a command added has none.
	addresses := []string{user.Name}
	for _, email := range profile.Emails {
		addresses = append(addresses, email.Value)
	}
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return !strings.Contains(address, "@") })
	// Of equal length, or a letter that only folds to the right one would do.
	isOwn := func(address string) bool {
		return len(address) == len(p.address) && strings.EqualFold(address, p.address)
	}
	switch {
	case p.isVouchedFor, user.ExternalId != "" && user.ExternalId == p.account.Subject, slices.ContainsFunc(addresses, isOwn):
		return proved
	case user.ExternalId == "" && len(addresses) == 0:
		return byName
	}
	return contradicted
}
