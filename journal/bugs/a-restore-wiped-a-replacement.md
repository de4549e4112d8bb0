# A restore wiped a stolen laptop's replacement

- **Found by:** a tester (a model), on the real programs.
- **How it showed:** a laptop was revoked and wiped after the backup, and its replacement took the name. After the restore the replacement was wiped, and `device wipes` said that the stolen one was.
- **Cause:** [an earlier fix](wipe-never-comes-after-a-restore.md) let every order hold for any key of its name in a cluster that had gone back, also an order that the restore had only repeated.
- **Fix:** only an order that is given by name since the latest restore does. Any other goes by its key.
- **Its twin,** from the same tester: an order by name ended when the name was added again, so the thief was never wiped. It now holds for every key of the name that the cluster has not listed since the restore.
- **Wrong at first:** a second tester found that such an order then ended at the next restore or rollback, and that it reached a laptop which had been retired long before.
  It now outlasts those for a certificate that is older than the order, and spares a key that ended before the order's own.
  And `vouch login` still waited for an order that no longer reached its laptop. It now goes by the same rule.
- **Tests:** `restore-wipes-a-stolen-laptops-replacement`, `replacement-ends-a-wipe-ordered-after-a-restore`, `wipe-by-name-ends-when-the-cluster-goes-back-again` and `wipe-hits-a-retired-namesake-after-a-restore`, in `issues/other-routes`.
