# The provider could not reactivate a user after a restore

- **Found by:** A tester (a model), with `scim-cannot-reactivate-after-a-restore.py`.
- **Showed as:** A restore repeated Ana's deactivation. The provider's activations were then answered 200, and changed nothing.
- **Cause:** SCIM enables only when `active` changes, so as not to undo `user disable`. The restore repeated the disabling, and the backup's profile still said `active`.
- **Fix:** The decision says whether it was the provider's, and SCIM reads that as the provider's last word (control format 5).
- **Its mirror,** from a second tester: the backup had her deactivated, and an administrator's later disabling was repeated. A routine update then passed for an activation. A repeated disabling that is not the provider's now counts as coming after an activation. At first a repeated enabling did too, and a third tester could then never activate her.
- **Weighed:** Enabling at every `active: true` lets a routine update undo an administrator's order.
- **Test:** `TestTheProviderCanEndOnlyItsOwnDeactivationAfterARestore`, and that script.
