# Virtual machines of one host counted as three zones

- **Found by:** a model that read the documents.
- **Symptom:** without `--zone`, one physical machine could hold all replicas of a `fully replicated` cluster.
- **Cause:** the default zone was the host name.
- **Fix:** beyond loopback, a new directory needs `--zone`. The identity records that it had one, so a later start cannot fall
  back to the host name.
- **Test:** `Identity.OnlyADirectoryThatNeverHadAZoneRunsWithout`.
- **Cost:** commands that start new nodes need the option. The identity has one more field.
