# A state without its identity was taken up by another cluster

**Found by** a model testing the commands with odd input.

**How it showed.** With `identity.pem` damaged, `enrol` took another cluster's token. The device took that cluster's `public` for its own `payroll`, and sent it the salaries.

**Cause.** Only the identity said which cluster a state belonged to, and any failure to load it meant a first enrolment. Folder ids are alike in every cluster.

**Fix.** Each start writes the cluster and the device's name to `owner.toml`, before anything is stored. `enrol` checks it when there is no identity, and a start checks the identity against it. A state with files and neither of the two is refused.

**What else was considered.** Judging by the gateways' addresses, which a new cluster may well reuse.

**Cost.** A state that lost its identity before it ever ran this release cannot be enrolled again. Its files can be copied out.

**Tests.** `TestAStateWithoutItsIdentityIsGivenOnlyToItsOwner`.
