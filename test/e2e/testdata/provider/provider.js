// A real OpenID Connect provider on loopback. Its arguments are the client's callbacks, and it prints its issuer.
// Whoever types a name is that person. NAME+SUBJECT is another account with the same name, and the names in `faults` get a bad token.
import { generateKeyPairSync, randomUUID, sign } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import Provider from "oidc-provider";

const newKey = () => generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey;
const key = newKey();
const server = createServer().listen(0, "127.0.0.2"); // Another site than the cluster's, to a browser.
await once(server, "listening");
server.keepAliveTimeout = 0;
const issuer = `http://127.0.0.2:${server.address().port}`;

// A name with an @ is an address too, which is verified unless the account is NAME+impostor.
const claimsOf = (sub, name, other) => ({ sub, preferred_username: name, ...(name.includes("@") && { email: name, email_verified: other !== "impostor" }) });

const provider = new Provider(issuer, {
  clients: ["vouch", "second"].map((id) => ({ client_id: id, client_secret: "a secret: +/=", redirect_uris: process.argv.slice(2) })),
  jwks: { keys: [key.export({ format: "jwk" })] },
  cookies: { keys: [randomUUID()] },
  features: { devInteractions: { enabled: false }, rpInitiatedLogout: { enabled: false } }, // Their pages load fonts from the Internet.
  renderError: (ctx, out) => { ctx.body = out; },
  claims: { openid: ["sub"], profile: ["preferred_username"], email: ["email", "email_verified"] },
  ttl: { AccessToken: 600, AuthorizationCode: 600, Grant: 600, IdToken: 600, Interaction: 600, Session: 600 },
  findAccount: (_, sub) => ({ accountId: sub, claims: () => claimsOf(sub, ...sub.split("+")) }),
});

function resign(token, changes, signer = key) {
  const [header, claims] = token.split(".");
  const changed = Buffer.from(JSON.stringify({ ...JSON.parse(Buffer.from(claims, "base64url")), ...changes })).toString("base64url");
  return `${header}.${changed}.${sign("sha256", `${header}.${changed}`, signer).toString("base64url")}`;
}

let first;
const faults = {
  resigned: (token) => resign(token, {}),
  issuer: (token) => resign(token, { iss: `${issuer}/other` }),
  audience: (token) => resign(token, { aud: "other" }),
  party: (token) => resign(token, { aud: ["vouch", "other"], azp: "other" }),
  signature: (token) => resign(token, {}, newKey()),
  unsigned: (token) => `${Buffer.from('{"alg":"none"}').toString("base64url")}.${token.split(".")[1]}.`,
  late: (token) => resign(token, { exp: 1e9 }),
  again: (token) => (first ??= token),
};
provider.use(async (ctx, next) => {
  await next();
  const fault = ctx.body?.id_token && faults[ctx.oidc.account.accountId];
  if (fault) ctx.body.id_token = fault(ctx.body.id_token);
});

const serve = provider.callback();
server.on("request", async (request, response) => {
  if (!request.url.startsWith("/interaction/")) return serve(request, response);
  const accountId = new URL(request.url, issuer).searchParams.get("login");
  if (!accountId) return response.setHeader("Content-Type", "text/html").end('<form><input name="login"><button>Sign in</button></form>');
  const grant = new provider.Grant({ accountId, clientId: (await provider.interactionDetails(request, response)).params.client_id });
  grant.addOIDCScope("openid profile email");
  return provider.interactionFinished(request, response, { login: { accountId }, consent: { grantId: await grant.save() } });
});
console.log(issuer);
