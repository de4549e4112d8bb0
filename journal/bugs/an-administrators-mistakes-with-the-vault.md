# An administrator's mistakes with the vault

- **Found by:** a model that had written none of the vault, on SeaweedFS and on a directory of 24 MiB. [The vault's entry](../vault.md#the-runbook-and-mistakes) lists what held.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `restore load` panicked when the store died, or a shard's note was missing | The entries ended before the shard's own row, and an absent state was restored | The source's error is reported. Loading again goes on | `TestALoadThatCannotReadAShardSaysSoAndGoesOnLater` |
| A second cluster claimed a vault whose owner's note was lost or cut. By reading, its audit would delete the first one's objects as strays | The place passed for empty, or the note for this cluster's | The points stand in for the note, as they do in a restore | `TestASecondClusterDoesNotClaimAVaultWhoseOwnersNoteIsLost` |
| After `vault init` at an emptied bucket, the status named points that were gone. `backup` blamed the servers for lacking blocks, and its point restored none of 429 | The shards kept their locations and points until each keeper's audit | An empty place is refused while there is a vault. `vault off` and a first upload make no point until it is whole | `TestAnEmptyPlaceIsNotTakenForTheVault` |
| `restore init --credentials` was refused without `--endpoint`, against the runbook. With both, the region became `us-east-1` | One flag replaced the whole address | What is not given comes from the key, in `vault init` too | `TestWhatIsNotGivenOfAnAddressComesFromTheKey` |

For the empty place, two other rules were weighed. Having `init` begin anew by itself was written first, and dropped: a mistyped prefix would then void every location at once, which at 2 PB costs 22 days of upload.
Having `backup` wait for audits would make it wait for days behind a `verify`. A copy that is only partly there is still found by the audit alone, so the manual has `vault verify` follow a move.

**Not changed:** a restore that was meant as a rehearsal takes the vault from the living cluster. Refusing while the old cluster makes points would also refuse when its remains cannot be reached, and miss an idle one.
The manual now gives the way back, and `TestWithColdBlocksARehearsalIsCheckedAndAMistakenTakeoverUndone` follows it.
