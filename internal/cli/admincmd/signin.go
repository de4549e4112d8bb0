package admincmd

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/rpc"
	"vouch/internal/signin"
	"vouch/internal/signin/scim"
	"vouch/internal/wire"
)

func signInCommand() *cobra.Command {
	return group("signin", "Let people in through the studio's identity provider", setProviderCommand(), showSignInCommand(), endSignInCommand(), scimCommand())
}

func setProviderCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set",
		Short: "Name the studio's OpenID Connect provider",
		Long: "Name the studio's OpenID Connect provider, in place of all earlier settings but the SCIM token.\n" +
			"Register " + signin.CallbackPath + " there, on the address of the web front and on that of the console.",
		Example: "  vouch admin signin set --issuer https://id.example.com --client-id vouch --client-secret-file secret.txt --administrators IT",
		Args:    cobra.NoArgs,
	}
	provider, flags := &wire.Provider{}, cmd.Flags()
	flags.StringVar(&provider.Issuer, "issuer", "", "the provider's `URL`, exactly as its tokens have it")
	flags.StringVar(&provider.ClientId, "client-id", "", "the `id` that it gave to Vouch")
	flags.StringVar(&provider.UserClaim, "user-claim", "", "the `claim` that has a user's name, which people must be unable to edit (default: "+signin.DefaultClaim+", or else a verified email)")
	secretFile := flags.String("client-secret-file", "", "a `file` with the client's secret, or - for standard input")
	administrators := flags.String("administrators", "", "the `group` whose people may use the console")
	viewers := flags.String("viewers", "", "the `group` whose people may only look at it")
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) (err error) {
		if provider.Issuer == "" || provider.ClientId == "" {
			return cliutil.Usagef("give --issuer and --client-id")
		}
		if provider.ClientSecret, err = readSecret(cmd, *secretFile); err != nil {
			return err
		}
		for id, name := range map[*uint64]string{&provider.Administrators: *administrators, &provider.Viewers: *viewers} {
			if name == "" {
				continue
			}
			found, err := admin.Meta.Party(ctx, wire.GroupNamed(name))
			if err != nil {
				return err
			}
			*id = found.Party.Id
		}
		if _, err := signin.Discover(ctx, provider.Issuer); err != nil {
			return err
		}
		settings := &wire.SignIn{Provider: provider, SealKey: make([]byte, signin.KeySize)}
		rand.Read(settings.SealKey)
		return admin.ChangeSignIn(ctx, &wire.SignInChange{SetProvider: settings})
	})
}

func readSecret(cmd *cobra.Command, path string) (string, error) {
	if path == "" {
		return "", nil
	}
	secret, err := cliutil.ReadSecretFile(path, cmd.InOrStdin())
	if secret = strings.TrimSpace(secret); err == nil && (secret == "" || strings.Contains(secret, "\n")) {
		err = fmt.Errorf("%s must hold the secret alone, on one line", path)
	}
	return secret, err
}

func endSignInCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "remove", Short: "Stop signing people in; their devices and SCIM go on", Example: "  vouch admin signin remove", Args: cobra.NoArgs}
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		return admin.ChangeSignIn(ctx, &wire.SignInChange{SetProvider: &wire.SignIn{}})
	})
}

func scimCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "scim",
		Short: "Print a new token by which the provider keeps people and groups in step",
		Long: "Print a new bearer token for " + scim.Path + " on the web front. The last one stops working.\n" +
			"While there is one, only people who are users already can sign in.",
		Example: "  vouch admin signin scim > token.txt",
		Args:    cobra.NoArgs,
	}
	off := cmd.Flags().Bool("off", false, "end SCIM instead")
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		if *off {
			return admin.ChangeSignIn(ctx, &wire.SignInChange{SetScim: &wire.SignIn{}})
		}
		token := "vouch-scim-" + rand.Text()
		err := admin.ChangeSignIn(ctx, &wire.SignInChange{SetScim: &wire.SignIn{ScimTokenSum: scim.TokenSum(token)}})
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), token)
		}
		return err
	})
}

func showSignInCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Print the settings, without their secrets", Example: "  vouch admin signin show --json", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(cmd)
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		settings, err := admin.Meta.SignIn(ctx)
		if err != nil {
			return err
		}
		p := cmp.Or(settings.Provider, &wire.Provider{})
		shown := map[string]any{"issuer": p.Issuer, "client_id": p.ClientId, "user_claim": p.UserClaim, "scim": settings.HasSCIMToken()}
		for key, id := range map[string]uint64{"administrators": p.Administrators, "viewers": p.Viewers} {
			found, err := admin.Meta.Party(ctx, &wire.Party{Kind: wire.Party_GROUP, Id: id})
			if err != nil && rpc.CodeOf(err) != rpc.NotFound {
				return err
			}
			shown[key] = found.GetParty().GetName()
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(shown)
		}
		return cliutil.PrintList(cmd.OutOrStdout(), false, strings.Fields("issuer client_id user_claim administrators viewers scim"), []string{"SETTING", "VALUE"},
			func(key string) []string { return []string{key, fmt.Sprint(shown[key])} })
	})
}
