# A writable cluster file in a read-only directory was not rewritten

- **Found by:** a model that tested the clients.
- **Symptom:** The file kept the old coordinators, so a client would not find the cluster after enough replacements and a restart.
- **Cause:** The rewrite needs a temporary file and a rename. A file that is a bind mount cannot be renamed over either.
- **Fix:** `replace_shared_file` overwrites such a file under a lock, with one write that covers all old bytes, and then truncates
  it.
- **Test:** `ClusterFile.RewritesAWritableFileInAReadOnlyDirectory` fails without it. The script on real processes passes. The
  bind mount has no test.
- **Cost:** A process that reads such a file during the write may see a mixture, which a rename excludes.
