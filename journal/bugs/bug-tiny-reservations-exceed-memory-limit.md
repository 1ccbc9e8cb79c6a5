# Tiny memory reservations exceed the limit of the clients

- **Found by:** a rerun of the script for open streams.
- **Symptom:** 120,000 reservations of one byte grew a node by 200 to 220 MiB, against a limit of 128 MiB.
- **Cause:** Two later fixes gave each granted reservation further coroutines, which nothing counted.
- **Fix:** A reservation takes at least 2 KiB of its tenant's budget.
- **Test:** `StreamLimits.TinyReservationsCountWithTheirHandlers` fails without it. The script passes.
- **Cost:** None; the client library reserves only from 128 KiB on.
