# New code, read against outside specifications

This was done on [the refused work](refused-work.md). What concerns the web app, its zips and shares stays there, as do most of the fuzz tests.

The specifications were compared from memory, but for Okta's tokens and HEIF's `mini` box, which were looked up, and the SCIM library, whose source was read. No real provider was tried.

| Read | Found |
|---|---|
| OpenID Connect: discovery, PKCE, state, nonce, `azp`, `iss` | [Okta's verified addresses were refused](bugs/verified-outside-the-token.md). There is no device grant |
| SCIM, and its library's checks of patches | [Some escapes in filters were refused](bugs/small-hex-in-a-filter.md). A wrong guess: that removing an empty list of members empties the group |
| Ranges, conditions, `Content-Disposition`, cookies, CSRF, CSP, zip64 | A partial PUT was taken for a whole file |
| Every format check | [Four kinds of cut passed](format-ends.md#four-cuts-that-passed), and [two whole variants were cut](bugs/whole-variants-called-cut.md) |
| Proxies, CSV, D-Bus, systemd units, Samba's module | Only what follows |

Not read: the kernel's interfaces, the Go side of the share module, office caches, and the other new libraries' sources.

## Smaller faults

| Fault | Now | Test |
|---|---|---|
| A zip kept a first name such as `C:`, though its format forbids drives | Its colon is a wide one. `C_` could well be a sibling's name | `TestNoEntryLeadsOutOfItsDirectory` |
| A proxy's password with a bare `/` or `#` was misread | All before the last `@` is credentials, and a malformed address is named as that | `FuzzAnyPasswordIsReadEscapedOrBare` |
| A notice dropped its commands on a desktop that shows no buttons | It keeps them unless the desktop has `actions` | `TestANoticeKeepsItsCommandsUnlessButtonsStandForThem` |
| A return address of about 3,000 bytes overflowed a sign-in's cookie | That sign-in returns to the front page | `TestASignInsCookieFitsABrowserHoweverLongItsReturnAddress` |

## Left

In a zip, a stored file of over a block has its checksum after it. The format allows that, but Java's streaming reader refuses it with an error. That comes from reading, and was not reproduced.

## Fuzzing

New tests cover neighbours' news, sealed sign-in values, SCIM's filters and the simplifying of its patches, return addresses, ranges, links' secrets and acknowledged ops. Each ran for 8 s on two workers of a shared machine, as did the formats'. That is a smoke test.
Range proofs, splices, joins, thumbnails and frames had tests already.

Later tests cover the pieces that neighbours and caches give, pages of decisions, imprints, move records, the tether's ledger, a proxy's address and answer, uploads' moments, and times, durations and sizes.
Each ran for a minute on two workers of a busy machine, as the formats' did again, and found nothing new.
A seed that came from reading did: a damaged length in the ledger killed its reader with `SIGBUS`. Such a ledger now counts as incomplete.

Still without: the share module's C side, whose Go side takes only two numbers and a name, and a gateway's handler of caches' requests, whose ranges are fuzzed in `blocktree`.
