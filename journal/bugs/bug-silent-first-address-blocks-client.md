# A host name whose first address drops packets is unreachable

- **Found by:** a model that tested the clients.
- **Symptom:** A client timed out although the second address of the name served.
- **Cause:** The channel gave up after 1.5 s of silence, and each new one began with the first address.
- **Fix:** `HostResolver` lists the addresses of failed or cancelled attempts last.
- **Test:** `HostResolver.ListsTheAddressOfAnUnfinishedAttemptLast` fails without it. The script passes.
- **Cost:** None.
