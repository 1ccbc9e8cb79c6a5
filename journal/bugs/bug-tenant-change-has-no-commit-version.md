# A committed tenant change had the results of a read-only transaction

**Found by** a model that tested the client.

**Symptom.** After a commit that changed the tenant map, `get_committed_version` returned -1 and `get_versionstamp` failed with
`no_commit_version`. Reading the code showed two more effects: a read version requested after the commit included the change, and
the `size_limit` option was ignored.

**Cause.** `Attempt::run_tenant_commit` replaces the request to the commit proxy, but it took no size limit and recorded no commit
reply. The distributor's reply was empty, and its outcome records had no commit version.

**Fix.** Each outcome record has the commit version of its delta, which no other transaction shares. The distributor returns it in
the reply to the change, and in the lookup after a lost reply. The attempt records it, and first obtains a read version that an
earlier operation has required, as the commit of keys does. `size_limit` bounds the encoded request. `Database::change_tenants`
keeps its signature; `commit_tenant_changes` returns the version.

**Tests.** Each of these fails with a seeded bug of `tenant_changes.toml`: `TenantMap.CreationIsFirstVisibleAtItsCommitVersion`,
`TenantMap.ReadVersionPrecedesTheChangeAfterACancelledRequest`, `TenantMap.ChangeAboveTheSizeLimitIsRefused` and
`TenantChangeOnce.CreationWithALostReplyReturnsItsCommitVersionAfterAPowerLoss`. `tests/bindings/test_tenant_commits.py` checks the
version and the size limit on real processes.

**Cost.** One added field of 9 bytes in the reply and in each outcome record, so at most 90 kB in a snapshot of the metadata.

**Still open.** A distributor of 0.2.0 neither returns nor records the version, so during an upgrade a change may still report -1.
A later read version would not be the commit version, and two changes could share it.
`ReleasedDistributorKnownIssue.ChangeHasNoCommitVersion` shows it.
