// Package scim lets the identity provider keep users and groups in step, by SCIM 2.0.
package scim

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net/http"
	"strings"

	"github.com/elimity-com/scim"
	scimerrors "github.com/elimity-com/scim/errors"
	"github.com/elimity-com/scim/optional"
	"github.com/elimity-com/scim/schema"

	"vouch/internal/cluster"
	"vouch/internal/rpc"
	"vouch/internal/signin"
	"vouch/internal/wire"
)

const (
	// Path is the base of its URLs.
	Path = "/scim/v2"
	// LargestRequest has room for a group of 200,000.
	LargestRequest = 32 << 20
)

// TokenSum is what the cluster keeps of the provider's token.
func TokenSum(token string) []byte {
	sum := sha256.Sum256([]byte(token))
	return sum[:]
}

func text(name string) schema.SimpleParams {
	return schema.SimpleStringParams(schema.StringParams{Name: name})
}

func flag(name string) schema.SimpleParams {
	return schema.SimpleBooleanParams(schema.BooleanParams{Name: name})
}

func key(name string) schema.CoreAttribute {
	return schema.SimpleCoreAttribute(schema.SimpleStringParams(schema.StringParams{Name: name, Required: true, Uniqueness: schema.AttributeUniquenessServer()}))
}

// directories has the attributes that are kept. Any others, such as passwords and addresses, are dropped.
func directories(admin *cluster.Admin) []directory {
	return []directory{
		{admin, wire.Party_USER, "User", "userName", schema.Schema{ID: schema.UserSchema, Name: optional.NewString("User"), Attributes: schema.Attributes{
			key("userName"), schema.SimpleCoreAttribute(text("displayName")), schema.SimpleCoreAttribute(flag("active")),
			schema.ComplexCoreAttribute(schema.ComplexParams{Name: "name", SubAttributes: []schema.SimpleParams{text("formatted"), text("givenName"), text("familyName")}}),
			schema.ComplexCoreAttribute(schema.ComplexParams{Name: "emails", MultiValued: true, SubAttributes: []schema.SimpleParams{text("value"), text("type"), flag("primary")}}),
		}}},
		{admin, wire.Party_GROUP, "Group", "displayName", schema.Schema{ID: schema.GroupSchema, Name: optional.NewString("Group"), Attributes: schema.Attributes{
			key("displayName"),
			schema.ComplexCoreAttribute(schema.ComplexParams{Name: "members", MultiValued: true, SubAttributes: []schema.SimpleParams{text("value"), text("display")}}),
		}}},
	}
}

// New returns the handler for everything under Path.
func New(admin *cluster.Admin, gate *signin.Gate) http.Handler {
	schema.SetAllowStringValues(true) // Entra sends "False".
	args := &scim.ServerArgs{ServiceProviderConfig: &scim.ServiceProviderConfig{
		SupportPatch: true, SupportFiltering: true, MaxResults: pageSize,
		AuthenticationSchemes: []scim.AuthenticationScheme{{Type: scim.AuthenticationTypeOauthBearerToken, Name: "Bearer token", Description: "From vouch admin signin scim"}},
	}}
	for _, d := range directories(admin) {
		args.ResourceTypes = append(args.ResourceTypes, scim.ResourceType{ID: optional.NewString(d.resource), Name: d.resource, Endpoint: d.endpoint(), Schema: d.schema, Handler: d})
	}
	server, _ := scim.NewServer(args) // It fails only without arguments.
	mux := http.NewServeMux()
	mux.Handle("/", capitalizing(server))
	for _, d := range directories(admin) {
		mux.Handle("PATCH "+d.endpoint()+"/{id}", d.simplifying(server))
	}
	return authenticated(gate, http.StripPrefix(Path, mux))
}

func authenticated(gate *signin.Gate, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
		switch settings, err := gate.Settings(r.Context()); {
		case err != nil:
			fail(w, translate(err))
		case !strings.EqualFold(scheme, "Bearer") || subtle.ConstantTimeCompare(TokenSum(strings.TrimSpace(token)), settings.ScimTokenSum) != 1:
			w.Header().Set("WWW-Authenticate", "Bearer")
			fail(w, scimerrors.ScimError{Status: http.StatusUnauthorized, Detail: gate.RefuseStranger(r, "for SCIM", errors.New("that is not the token")).Error()})
		default:
			next.ServeHTTP(w, r)
		}
	})
}

func fail(w http.ResponseWriter, err scimerrors.ScimError) {
	w.Header().Set("Content-Type", "application/scim+json")
	w.WriteHeader(err.Status)
	_ = json.NewEncoder(w).Encode(err) // A provider that has left needs no answer.
}

// translate gives an outage a status after which providers try again.
func translate(err error) scimerrors.ScimError {
	if own, ok := errors.AsType[scimerrors.ScimError](err); ok {
		return own
	}
	switch rpc.CodeOf(err) {
	case rpc.NotFound:
		return scimerrors.ScimError{Status: http.StatusNotFound, Detail: err.Error()}
	case rpc.Exists:
		return scimerrors.ScimError{Status: http.StatusConflict, ScimType: scimerrors.ScimTypeUniqueness, Detail: err.Error()}
	case rpc.Invalid:
		return scimerrors.ScimError{Status: http.StatusBadRequest, ScimType: scimerrors.ScimTypeInvalidValue, Detail: err.Error()}
	}
	detail, _ := signin.Explain(err)
	return scimerrors.ScimError{Status: http.StatusInternalServerError, Detail: detail}
}

func translating(err *error) {
	if *err != nil {
		*err = translate(*err)
	}
}
