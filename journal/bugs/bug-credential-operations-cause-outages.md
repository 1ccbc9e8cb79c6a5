# Renewals and revocations locked valid processes out

**Found by** models that tested tenants and credentials, the clients, and the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Nodes loaded a certificate with a damaged signature, and no client could connect | A reload did not verify the chain | It verifies the chain, and refuses a block that it cannot decode | `CredentialReload.RefusesADamagedSignature`, `RefusesATruncatedSecondAuthority` |
| A read-only credential replaced a read-write one | A reload compared only the access level | It compares the scope and the tenant | `CredentialReload.RefusesAnotherTenantAndReadOnlyAccess` |
| A client missed its renewal after `chdir` | The path stayed relative | `TlsContext::load` makes it absolute | `CredentialReload.ContinuesAfterAChangeOfTheWorkingDirectory` |
| A revocation also refused another issuer's certificate | The id was the serial number | For another authority, it is a hash of issuer and serial number | `CredentialIdentifier.DiffersBetweenIssuersOfOneSerialNumber` |
| `credential revoke` accepted the credential of paused nodes | It skipped nodes after 1 s of silence | It refuses, unless given `--ignore-silent-nodes` | `test_revocation_spares_the_credential_of_a_silent_node` |

**Cost.** Revoking a stopped node's credential needs the flag. Credentials of other authorities have new ids, which nodes of 0.2.0 store but do not
enforce. Earlier revocations of serial numbers stay in force.
