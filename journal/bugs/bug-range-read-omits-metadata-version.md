# Range reads omitted the metadata version key

**Found by** a model that tested the clients.

**Symptom.** With `read_system_keys`, `get` returned `\xff/metadataVersion` and a range read over it did not.

**Cause.** The C ABI lowered every bound above `\xff` to `\xff`.

**Fix.** With that option, range reads, selectors and their conflict ranges extend to `\xff\xff`.

**Tests.** `test_system_key_reads_include_the_metadata_version_key`.

**Cost.** With the option, a selector past the last key returns `\xff\xff` instead of `\xff`.
