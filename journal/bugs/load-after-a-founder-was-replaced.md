# A restore could not be opened after a new metadata server was replaced

**Found by** a model testing the operator's tools, as a lead.

**How it showed.** A metadata server died during a restore, and was replaced. `restore load` was run again, and failed on the dead server for good. That took back the note of the earlier load, so `restore open` refused too.

**Cause.** The command went by the founding map alone.

**Fix.** It skips a founder that the running cluster no longer lists. Each shard's epoch still shows whether it was loaded.

**Cost.** A load that cannot reach a server tries it less often.

**Test.** `TestALoadIsRepeatedAfterAFoundingServerWasReplaced`.
