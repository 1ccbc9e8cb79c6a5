# The package lacked its changelog, `PrefixCopy` the empty prefix, and `--log-level` its message

A model that followed the manual found all three.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The upgrade steps link a file that the package lacks. | It was not installed. | It is, beside the README. | `test_package_has_the_changelog_that_the_upgrade_steps_cite` |
| `PrefixCopy` fails for the prefix `''`, which a feed permits. | The bindings' prefix ranges refuse it. | Both examples read all keys then. | `test_copy_follows_the_empty_prefix`, for Python only |
| `--log-level INFO` prints `Check INFO value in {debug->`. | CLI11 printed the first level's value, a zero byte, which ended the message. | The names are checked first. | `test_bad_server_option` |

**Cost:** Not measured.
