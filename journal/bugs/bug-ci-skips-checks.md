# CI ran no seeded bug and no fuzzer, and skipped hanging scripts

- **Found by:** a model that reviewed the tests.
- **Symptom:** `test_upgrade.py` was always skipped, and so was a known-issue script that exceeded its timeout. `message_fuzzer` no longer compiled, and nobody had noticed.
- **Cause:** each check needed a further full build: an old release, a copy of the repository, or the preset `fuzz`.
- **Fix:**
  - `run_mutations.py` compiles only the objects with the snippet, and links them before the release build's archives. CI runs 24 seeded bugs, for 200 s of CPU time. A mutation that changes nothing was reported as missed.
  - The fuzzers link in the sanitizer build, and get 20,000 inputs each from seed 1, in under 30 s. With coverage feedback, two runs of one seed ended with different corpora for two fuzzers, so CI runs without it.
  - `test_upgrade.py` upgrades the archive of each disk format, and kills the nodes while a client commits, in about 70 s. `test_disk_formats.py` already compared the archives' rows.
  - A script that runs for 900 s fails. The longest took 85 s in CI.
- **Tests:** `make test-mutations`, `make test-sanitizers`, `test_upgraded_archive_keeps_old_and_new_commits_through_a_kill`, `test_hanging_script_is_an_error`.
- **Limits:** CI runs no program of an old release, because each needs a full build. Those tests run with `-m manual`. A script whose own wait times out exits 2, and still counts as skipped, with that cause.
