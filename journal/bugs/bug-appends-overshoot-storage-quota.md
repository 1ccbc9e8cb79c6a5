# Appends exceed a storage quota by 7 s of writes

- **Found by:** a model that tested the clients.
- **Symptom:** Under a quota of 10 MB, the first refusal of `append_if_fits` came at 16 MB.
- **Cause:** An append that was kept as an operand passed the operand's size as the size of the new value, so it counted as no
  growth.
- **Fix:** An append samples its row by the resulting size. The lookup of `bug-overwrites-exceed-storage-quota.md` then adds the
  unpersisted appends to the stored value, up to the size limit of a value.
- **Test:** `QuotaScenario.AppendsCountBeforeTheyArePersistedButOnlyIfTheyFit` fails without it.
- **Cost:** An append visits up to 17 earlier revisions of its row.
