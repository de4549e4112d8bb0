# Ended tokens came back

**Found by** a model tester, attacking the fixes for leavers.

| How it showed | Cause | Fix |
|---|---|---|
| `user enable` revived the tokens that the person had made in the console, which were listed as revoked | Their end was worked out at each use, and never stored | It is stored as the person regains the console. Doing so then, and not as they lose it, takes one place instead of four |
| After a rollback, `remove-admin` left her SCIM token working | Lost, later settings were repeated over the removal | Repeated settings are checked against those who have been removed |

**Tests.** `issues/revived-tokens`.
