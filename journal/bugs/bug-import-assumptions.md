# Wrong assumptions about FoundationDB in the import

- **Found by:** a model that read the code.
- **Symptom:** A source that requires tenants would fail with error 2130, and the process exited while the library's network thread ran.
- **Cause:** The import set no `RAW_ACCESS`, and detached that thread.
- **Fix:** It sets the option, and stops and joins the thread.
- **Test:** `test_import_through_the_c_api_is_consistent_or_refused` runs both against CirrusKV's library, but passes without them. No FoundationDB server was tried.
- **Cost:** None.
