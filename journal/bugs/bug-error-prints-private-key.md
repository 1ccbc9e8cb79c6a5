# An error printed a key that was passed in place of a path

- **Found by:** a model that tested the code.
- **Symptom:** With the content of `node.pem` in `CIRRUSKV_CREDENTIAL`, a node logged its private key.
- **Cause:** The errors repeated the path.
- **Fix:** The errors about credentials, `--authority`, `--key-file` and usage omit a value that looks like PEM, Base64 or hexadecimal key material.
- **Tests:** `test_error_omits_a_key_in_place_of_a_path`.
- **Cost:** The error omits the rare missing path that looks like a key.
