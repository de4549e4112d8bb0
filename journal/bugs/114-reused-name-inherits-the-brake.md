# A reused name inherited the brake

- **Found by:** Models testing the operator's tools, and the console.
- **How it showed:** A new laptop's first save was braked, or put in quarantine by an order meant for the revoked one.
- **Cause:** Shards keep a brake by name, and only the control group forgot the name.
- **Fix:** `device add` first has every shard erase the stops and counts of those names that are revoked. A revoked device cannot commit, so this is safe to repeat, and safe if the rest then fails. `--again` keeps them.
- **Cost:** Reusing a revoked name needs every shard to answer, and scans its brakes. Before format 5 only stops are erased.
- **Tests:** `TestAReusedNameHasNoStop` (test/brake), `TestAForgottenNameHasNeitherStopNorCount` (meta/folder).
