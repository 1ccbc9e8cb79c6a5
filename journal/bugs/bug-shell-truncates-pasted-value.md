# The shell commits a truncated value

- **Found by:** a model that tested the clients.
- **Symptom:** A line of 10,000 bytes, pasted while the previous statement ran, committed 4,084 bytes without an error.
- **Cause:** Between prompts libedit restored the canonical mode, in which Linux keeps 4,095 bytes of a line.
- **Fix:** The mode stays off until the shell exits. Input from before the start of the process still has that limit.
- **Test:** `test_terminal_keeps_a_long_line_that_arrives_during_a_statement` fails without it. The script passes.
- **Cost:** none. The first version left the mode off after Ctrl-C. `test_interruption_restores_the_terminal` fails without the signal
  handlers that now restore the mode.
