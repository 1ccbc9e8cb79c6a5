# A Python process aborted at its exit if daemon threads waited for futures

- **Found by:** a model that tested the clients.
- **Symptom:** `Fatal Python error: _enter_buffered_busy` in 82 to 99 of 100 exits.
- **Cause:** the binding's exit handler stops the network, which failed all futures. The woken threads printed tracebacks while
  the interpreter finalized.
- **Fix:** if Python runs the network, futures fail 10 s after the stop. The library cannot tell an exit from an explicit stop.
  Never failing them would break the documented 10310, and a delay for every language would run a C program's callbacks after it
  has freed their state. An interpreter that needs about 10 s to exit can still meet the race.
- **Test:** `test_application_is_unharmed[exit-wakes-no-thread]` fails on 0.2.0. The script has 100 clean exits of 100.
- **Cost:** a Python program that stops the network itself sees 10310 later.
