# A restarted receiver discarded its partial copy

- **Found by:** a model that tested moves and repair (`rebuild_restarts_from_zero`).
- **Symptom:** with its source back 4 s later, a receiver that held 107 of 201 MB received everything again.
- **Cause:** it retried a source only for as long as the first attempt of its process had taken, which was a refused connection.
- **Fix:** if the first attempt finds files of an earlier rebuild, its source gets the full 30 s.
- **Test:** `InterruptedRebuild.ResumesFromASourceThatRestartsLater` fails without the fix. The script receives only the missing 93 MB.
- **Cost:** such a rebuild starts 30 s later if the source is lost. The source is not recorded, so files from any but the first teammate in order are still discarded.
