# Outages of milliseconds made a restore choose an old state

- **Found by:** a model that tested [the read-back of manifests](bug-manifest-below-briefly-lost-mount.md) (3 of 3, also before that fix).
- **Symptom:** `restore` without `--version` exited 0 with a state up to 45 s old, and printed that age.
- **Cause:** One outage left a manifest below the mount point. During another, the command listed that directory, then read the manifest of the same name from the returned mount, and passed the identity check.
- **Fix:** It lists the manifests before and after a read of the identity, and takes the later end. No single outage covers both listings.
- **Test:** `BriefUnmount.NeitherHidesTheNewestManifestNorReportsItMissing`, which fails without it, and the script `brief_outage_restores_old_state`.
- **Cost:** Two more requests whenever a command or a manager looks for the end of the chain.

## Open

Each check now withstands one outage. A mount that vanishes twice within three consecutive requests can still pass them: an intact object then counts as missing, which aborts a restore or
ends a window (`brief_outage_discards_restore`, `brief_outage_ends_backup_window`), and the old state remains possible. The scripts remove the mount for 1 ms about every 6 ms.

No sequence of requests by path closes that. `ObjectDirectory` would have to open its root once for each request, check the identity through that descriptor, and use only `*at` calls. There was no time to rewrite and test it.
