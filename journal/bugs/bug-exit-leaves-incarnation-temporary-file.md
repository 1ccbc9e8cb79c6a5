# A process that exited while it wrote its `.incarnation` file left a temporary file

- **Found by:** a model tester, on real processes: 525 files in 2,000 forced tries.
- **Cause:** Each write of a shared file uses a random name, and nothing deleted the files of earlier writers.
- **Fix:** A writer locks its temporary file, and first deletes those of the same path that nobody has locked.
- **Test:** `ReplacedFile.ThatIsSharedDeletesOnlyTheTemporaryFilesOfExitedWriters`. The fixture now ignores a read of the directory before the rename; it still requires the sync between the rename and the old file's deletion.
- **Cost:** Each write lists the directory. The last writer's file stays until the next write, and another user's stays if it is not writable.
