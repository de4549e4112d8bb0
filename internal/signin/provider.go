package signin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"vouch/internal/quiet"
	"vouch/internal/wire"
)

// DefaultClaim has what Okta and Entra also send by SCIM as the user's name.
const DefaultClaim = "preferred_username"

// Client is for calls that carry secrets. It follows no redirection, which could lead to plain HTTP.
var Client = &http.Client{Timeout: quiet.Limit, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

// CheckURL refuses an address by which secrets would cross a network in clear.
func CheckURL(address string) error {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.Scheme != "https" && (u.Scheme != "http" || u.Hostname() != "localhost" && !net.ParseIP(u.Hostname()).IsLoopback()) {
		return fmt.Errorf("%q must be a URL that begins with https://, or with http:// for this machine", address)
	}
	return nil
}

// Discover reads a provider's description of itself.
func Discover(ctx context.Context, issuer string) (*oidc.Provider, error) {
	if err := CheckURL(issuer); err != nil {
		return nil, err
	}
	found, err := oidc.NewProvider(oidc.ClientContext(ctx, Client), issuer)
	if err != nil {
		return nil, fmt.Errorf("no OpenID Connect provider answers as %s: %.300v", issuer, err) //nolint:errorlint // It may hold a whole page.
	}
	var keys struct {
		URL string `json:"jwks_uri"`
	}
	err = found.Claims(&keys)
	return found, cmp.Or(err, CheckURL(keys.URL), CheckURL(found.Endpoint().AuthURL), CheckURL(found.Endpoint().TokenURL), CheckURL(cmp.Or(found.UserInfoEndpoint(), issuer)))
}

// isPairwise reports a provider that gives each client other subjects for the same people.
func (p provider) isPairwise() bool {
	var subjects struct {
		Types []string `json:"subject_types_supported"`
	}
	return p.found.Claims(&subjects) == nil && slices.Equal(subjects.Types, []string{"pairwise"})
}

// provider is one that is set up and has answered.
type provider struct {
	*wire.Provider
	found *oidc.Provider
}

func (p provider) client(callback string) *oauth2.Config {
	return &oauth2.Config{
		ClientID: p.ClientId, ClientSecret: p.ClientSecret, Endpoint: p.found.Endpoint(), RedirectURL: callback,
		Scopes: []string{oidc.ScopeOpenID, "profile", "email"},
	}
}

// identify checks an ID token against the sign-in that asked for it, and returns whom it names.
func (p provider) identify(ctx context.Context, tokens *oauth2.Token, nonce string) (person, error) {
	raw, _ := tokens.Extra("id_token").(string)
	token, err := p.found.Verifier(&oidc.Config{ClientID: p.ClientId}).Verify(ctx, raw)
	if err != nil {
		return person{}, err
	}
	var claims map[string]any
	switch err := token.Claims(&claims); {
	case err != nil:
		return person{}, err
	case token.Nonce != nonce:
		return person{}, errors.New("the token is a replay: it was made for another sign-in")
	case (len(token.Audience) > 1 || claims["azp"] != nil) && claims["azp"] != p.ClientId:
		return person{}, errors.New("the token has another party among its audience, and was not made for this one")
	}
	// By the standard, an ID token need have neither the name nor whether its address is verified.
	lacksName := claims[cmp.Or(p.UserClaim, DefaultClaim)] == nil
	isPartial := lacksName || claims["email"] != nil && claims["email_verified"] == nil
	if isPartial && p.found.UserInfoEndpoint() != "" {
		var more map[string]any
		info, err := p.found.UserInfo(ctx, oauth2.StaticTokenSource(tokens))
		if err == nil && info.Subject != token.Subject {
			return person{}, errors.New("the provider described another subject than the token's")
		} else if err == nil {
			err = info.Claims(&more)
		}
		if err != nil && lacksName { // Otherwise the address only stays unverified.
			return person{}, err
		}
		addClaims(claims, more)
	}
	who, err := personIn(claims, p.UserClaim)
	who.account = &wire.Account{Issuer: p.Issuer, ClientId: p.ClientId, Subject: token.Subject}
	return who, err
}

// addClaims takes an address and its verification from one source, so that neither vouches for the other's.
func addClaims(claims, more map[string]any) {
	source := claims
	if more["email"] != nil {
		source = more
	}
	verified := source["email_verified"]
	maps.Copy(claims, more)
	claims["email_verified"] = verified
}
