# `backup start` created missing parents, and files that the group could not write

- **Found by:** a model that tested the code.
- **Symptom:** A typo or a missing mount put the backup on a local disk. A node with another user id could not write to the directories.
- **Cause:** The first object created its whole path, and the umask reduced the modes.
- **Fix:** It creates only the last directory, and sets the modes after each creation.
- **Test:** `test_start_creates_no_parent_and_shares_its_files_with_the_group`.
- **Cost:** A script must create the parent. An empty mount point as the parent is still accepted.
