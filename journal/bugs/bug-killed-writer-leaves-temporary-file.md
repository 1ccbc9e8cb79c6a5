# A killed writer's `.tmp` file stayed in a backup directory for good

- **Found by:** a model tester, on real processes.
- **Cause:** Listings omit temporary files, so retention never deleted one, nor its directory.
- **Fix:** The deletion of a directory's last object also deletes its temporary files. A running writer would fail to link its file, and repeat the creation.
- **Test:** `ObjectDirectoryTest.TheFileOfAKilledWriterIsDeletedWithTheLastObjectOfItsDirectory`.
- **Cost:** Each deletion reads the first entries of its directory. The file stays for as long as the objects beside it.
