# The interactive shell dropped bytes above ASCII

- **Found by:** a model that tested the operator's tools.
- **Symptom:** `clear user/José` deleted `user/Jos`.
- **Cause:** libedit discards what the locale cannot decode, and the process had the C locale.
- **Fix:** the editor uses `C.UTF-8`. A locale alone would still drop the bytes of a Latin-1 terminal, so undecodable and
  unprintable bytes are inserted as `\xNN`.
- **Test:** `test_terminal_keeps_bytes_above_ascii` fails on 0.2.0. The script passes.
- **Cost:** none.
