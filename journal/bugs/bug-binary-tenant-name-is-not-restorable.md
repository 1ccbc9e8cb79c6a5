# No command accepted a tenant with a tuple as its name

**Found by** a model that tested backups, and did not write the code.

**Cause.** Commands print `\xNN` for such bytes, but took their arguments literally, and an argument cannot hold a zero byte.

**Fix.** Every argument that names a tenant or a feed decodes `\xNN`. Other backslashes stay literal, so only a name that contains such a sequence as text is written differently.

**Test.** `test_commands_accept_a_listed_name`.
