# An error on the line of `begin` committed the next lines singly

- **Found by:** a model that tested the operator's tools.
- **Symptom:** after `begin; set target 'only copy'`, the pasted `clear source` committed by itself.
- **Cause:** an error failed only a transaction that was already open. A failed statement before `begin`, and `begin` with an
  argument, had the same effect as a syntax error.
- **Fix:** if a failed or skipped statement is `begin`, the shell enters the failed state until `commit` or `rollback`.
- **Test:** `test_skipped_begin_fails_its_transaction` fails on 0.2.0. The script passes.
- **Cost:** none.
